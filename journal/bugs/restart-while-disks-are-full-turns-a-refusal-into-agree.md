# While the nodes' disks were full, restarting a server turned a refusal into `agree`

Status: fixed

**Found by** a model tester of the cluster.

**How it showed.** The nodes took no openings. A server loaded a closed room and split it, and was restarted on the same spool folder. `bisect` then agreed, though the new recorder was connected and held the split.

**Cause.** The old one's exit [counted as a kill](killed-recorder-that-was-behind-is-not-waited-for.md). And the new one left the runs of a dead recorder out of its vouches, since their logs read as unclosed anyway. That holds only for a run that the nodes know.

**Fix.** A vouch waits until the nodes know the first such run of each log.

**Test.** `TestAnHeirDoesNotVouchOverARunThatNoNodeHasTaken` in `internal/capture/node`.

**Cost.** After a start, the partitions of those logs are vouched for one opening later.
