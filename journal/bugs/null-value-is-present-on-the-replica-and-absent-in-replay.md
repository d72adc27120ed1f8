# A Go reducer that stores `null` sees it on the replica but not in replay, and a healthy replica is blamed

**Found by.** A model tester of the clients and connectors.

**How it showed.** A Go reducer that stored a nil slice was named for `misapplied` on a healthy replica.

**Cause.** `null` is recorded as absent, but the replica read its four bytes back.

**Fix.** Under `Track` and `Func` a `null` reads as absent.

**Test.** `TestAReplicaReadsNullAsItsReplayDoes` in `reducer`. It failed without the fix, and the find's script now passes.

**Cost.** A replica that told `null` from absent no longer can; replay never could.

**What failed on the way.** Nothing.
