# Once a fork had expired, the sweeper stayed blind to that replica

**Found by** a model tester of moving logs, in 12 of 30 rooms on real processes.

**How it showed.** Two servers wrote one log for a second. After that had expired, a drift or a repeat was neither listed nor warned of. `bisect` refused as `expired` what `--exhaustive` named.

**Cause.** A lane that begins past a missing range is stored as unable to compare. A fork, unlike a gap, leaves the writer's checkpoints whole, so the same life can be compared once retention begins past it. The pass kept the old lane, while the warning asked the records and ended.

**Fix.** Such a lane no longer fits, and the room is swept anew from its floor.

**Test.** `TestASweeperSeesAReplicaAgainOnceItsForkHasExpired`.

**Cost.** One more pass over the room when a fork or a damaged range expires.
