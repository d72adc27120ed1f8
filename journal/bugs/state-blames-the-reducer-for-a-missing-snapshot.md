# `state` blamed the reducer where a whole state had no snapshot

Status: fixed

**Found by** a model developer, on a Yjs replica that had been loaded and had applied no event.

**How it showed.** `state` exited 2, and said that the reducer doesn't reproduce the log.

**Cause.** It had one message for every whole state that can't be worked out. That log has only a restore with a hash, so there was nothing to replay.

**Fix.** It says so if no saved record of the lineage has a snapshot. The state is still unknown.

**Test.** `TestAWholeStateWithNoSnapshotDoesNotBlameTheReducer` in `internal/cli`.

**Cost.** None.

**What failed on the way.** Nothing.
