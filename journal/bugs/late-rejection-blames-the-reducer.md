# A rejection whose key is then written names no replica

**Found by.** A model tester of the Node and Yjs packages.

**How it showed.** One replica applied an event, and the other read its key and rejected it. Both then applied another event to that key. If the healthy one had rejected it, the right reducer was refused as `reducer`. If the faulty one had, the event was `disputed`. The tester saw eaa506e6 say `disputed` and `misapplied`. In the test, whose two events don't commute, the second case is wrongly called `order`.

**Cause.** The rejection is recorded without the values that have changed since, and `serveReducer` answers that such a record changed nothing. So it always counts as reproduced, and the rejection of the other replica's record counts against the reducer.

**Fix.** None: it is open, and no change was tried. [The fix behind it](event-that-all-reject-blames-a-healthy-replica.md) stays, since without it a healthy replica is blamed. The record would have to carry the values that the rejection read, apart from the state at its position.

**Test.** "a rejection whose key is then written names the faulty replica", which is expected to fail.
