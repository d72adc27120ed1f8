# A swept query reads a whole log for a skipped key

Status: fixed

**Found by.** `splitpoint bench` on 20 million events, run to measure the cost of the verdict's fixes. It came with the fix of [late logs](ranking-test-fails-rooms-that-began-late.md), and was in no release.

**How it showed.** Every query of the swept room read 600 MB and took 12 s, where it had read about 1 MB.

**Cause.** To tell a skipper from a log that began late, each query read the log from its start to the first use of every skipped key, which may never come.

**Fix.** What the sweeper has passed is not read again: a value found there made a split, or marked the log as late. Only a key that such a split names, or that the unswept tail shows with a value, is looked for from the start.

**Test.** `TestASweptRoomIsNotReadAgainForASkippedFirstEvent` in `internal/debug/verdict`, which fails without the fix. Four queries of the big room then read 1.1 to 2.1 MB, in 0.12 to 0.19 s on a loaded machine.

**Cost.** None.
