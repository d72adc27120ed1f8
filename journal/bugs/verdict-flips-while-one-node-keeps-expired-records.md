# The same `bisect` said `split` or `agree` at random

Status: fixed

**Found by** a model tester of the verdict.

**How it showed.** One node was down while the others expired a healed split, and kept it longer. With all three up again, 26 calls of 30 named the split, and 4 agreed.

**Cause.** A reader went on after two answers, and gets as much as those nodes can serve.

**Fix.** If any of a room's records have expired, a head waits for the last home for half a second. If that is in vain, that client doesn't wait for the next five seconds.

**Test.** `TestAReaderWaitsForTheHomeThatKeepsWhatTheOthersHaveExpired` in `internal/capture/node`.

**Cost.** In a room that is older than the retention, a head takes as long as the slowest home. A home that is paused or cut off costs a query half a second, and one that refuses connections nothing. While it is out of reach [the answer can differ](expired-fork-depends-on-who-answers.md).

**What failed on the way.** Having a node expire what two peers have expired was rejected on paper. A node that was wiped takes one peer's word on expiry, so one early expiry and one lost disk would delete the last copy.
