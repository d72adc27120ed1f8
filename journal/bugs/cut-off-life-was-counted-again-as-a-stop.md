# A life that was cut off was counted again as a stop

**Found by** a model tester of b70fc5a2, which had [a stop count towards retention](stopped-node-keeps-records-past-retention.md). No release had it.

**How it showed.** A node ran for 75 s while its peers couldn't call it, and restarted with its wall clock an hour ahead. It then deleted its copies that much too early. With two such nodes, and the third down, `cat` refused acknowledged records as `expired`.

**Cause.** The peers' silence was taken for the stop's length, unless the last life had noted that it went on without them. A life that never caught up notes no such peer, and nor does one that can call them and can't be called.

**Fix.** That change was undone, so a stop counts for a 16th of the retention at most.

**Test.** The tester's two scripts, on real processes. `TestAStopCountsOnlyAsFarAsAWallClockAndAPeerAgree` in `internal/capture/node` holds the bound after a leap, and didn't show this.
