# A removed node exited 2 at each later start

**Found by:** a model tester who followed up leads in capture

**How it showed:** Its systemd unit would have started it again each second.

**Cause:** Only a removal under a running node was taken for a clean stop.

**Fix:** A removed node says so and exits 0 at a start too.

**Test:** The end of `TestAnInterruptedAddIsFinishedByRunningItAgain` in `internal/cluster/launch`.

**Cost:** None.

**What failed on the way:** Nothing.
