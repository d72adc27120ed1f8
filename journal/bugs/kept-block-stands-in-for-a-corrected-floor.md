# A question's kept block stood in for a corrected checkpoint

**Found by** the script of an older bug, in which a healthy room was refused for good after a late tail. It had come back with [the cut in round trips](../time-to-a-page.md#under-the-whole-days-load), and was never released.

**How it showed.** A server's last records come late, after its replica has gone on elsewhere with no restore. Once retention has passed that move, `bisect` refuses the room as `expired`.

**Cause.** The moved run's checkpoints lack the late events. Nodes correct the one at which retention begins, and keep it as a floor. A question looked for checkpoints in the blocks that it had read, which still have the old one. The test of the floor asked outside of any question, so it kept no blocks.

**Fix.** That checkpoint always comes from the nodes.

**Test.** `TestAQuestionsBlocksDoNotStandInForTheCheckpointAtWhichRetentionBegins` in `internal/capture/node`, which failed before the fix.
