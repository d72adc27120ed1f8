# An object that one value held twice got a sound replica blamed

**Found by** a model tester of the clients and connectors.

**How it showed.** A board held a card in its list and as its pinned card. A vote changed both, and its replay one.

**Cause.** Only objects that two keys shared were looked for.

**Fix.** An event that changes an object which its value holds twice is marked `(with shared objects)` too.

**Test.** "an event that changes an object which one value holds twice is marked", which failed without the fix.

**Cost.** Its replay can only confirm it, so `compare` and `rebuild` refuse where they gave a wrong answer.
