# `rebuild` dropped an event that the fixed reducer defers

**Found by** a model tester of the packages.

**How it showed.** A bad build paid a bonus twice, so a withdrawal passed. On the sound balance the reducer threw `Deferred`. `rebuild` exited 0 with a state that lacked the withdrawal, and a cut that claimed it. To load that lost the event.

**Cause.** The reducer command answered `Deferred` as it does `Rejected`, which is an event that changes nothing.

**Fix.** Its answer says `"deferred":true`, and `rebuild` then exits 3. No record says when the event would have come again.

**Test.** "no state is rebuilt past an event that the reducer defers", in `integrations/node/test/lanes.test.ts`.

**Cost.** Such a room must be mended by other means.
