# What a restore had lost turned `unavailable` once its run began to expire

Status: fixed

**Found by** a model tester of the fixes to the cluster.

**How it showed.** All nodes were restored from a backup while a `record` lived, so its run had a hole. Once the run's first records had expired, all that lay before the hole's end was `unavailable` with every node up, and `cat` left out the records after it.

**Cause.** A store gives no checkpoint from before a hole in a run, since it may hold a later one elsewhere. A reader asked for the last one up to the hole's end, in one range. In a log that has begun to expire there must be one, so it took "none" for nodes that had failed.

**Fix.** The reader, which knows the holes that no node can fill, asks for the ranges between them.

**Test.** `TestWhatARestoreHasLostStaysAGapAsItsRunBeginsToExpire` in `internal/capture/node`.

**Cost.** None.
