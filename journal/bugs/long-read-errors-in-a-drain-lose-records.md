# Long read errors in a drain lost records

**Found by** the model that fixed [the shorter case](hand-off-drops-copies-that-meet-read-errors.md). Another showed it in a test. It was not tried on real processes.

**How it showed.** Both holders of a room were drained while their reads failed for three minutes. Its acknowledged records were then a gap for good, though both disks read again.

**Cause.** A block was tried again for a minute. After that it counted as lost, and the hand-off dropped it.

**Fix.** A read error never proves a loss: only bytes that were read and are wrong, or a file that is gone or short. Before a hand-off gives up damaged records that a home lacks, it reads their blocks again, from the places that the index has kept. So it also works after a restart.

**What failed.**

- A hand-off that only refused to drop such records never ended, since nothing read the block again before the next scrub.
- The first draft of the fix still lost them if `stat` failed too. The file then counted as empty, and the block's place wasn't kept.

**Tests.** `TestADrainKeepsRecordsThroughLongReadErrors`, `TestADrainKeepsUnreadRecordsThroughARestart`, `TestOnlyBytesThatWereReadProveALoss`, which failed on that draft, and `TestAFileThatIsGoneIsNotWaitedFor`.

**Cost.** A dead sector gives the same error as a passing fault. If it holds the last copy of a record, the drain waits until that expires, or for `admin remove --lost`.
