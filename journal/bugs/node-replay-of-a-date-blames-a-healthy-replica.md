# A Node replay of a Date blames a healthy replica

**Status: open.** Found by the model that had the Node package record dates and instances.

**How it shows.** A reducer compares a Date in the state with a number. Its replay gives another outcome, and if a faulty replica gave that too, the healthy one is named.

**Cause,** by reading. A replay gets a Date, or a class's instance, as its JSON.

**To see it:** in `integrations/node`, `npx tsc && SPLITPOINT_OPEN_BUGS=1 node --test --test-name-pattern="gets a date" build/test/exact.test.js`
