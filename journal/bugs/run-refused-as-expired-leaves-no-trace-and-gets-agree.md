# A run that was refused as expired left no trace, and the room agreed over its fault

**Found by** a model tester of moving logs, on real processes.

**How it showed.** A replica with automatic positions and no restores had one run on a server that was cut off for over a retention. That run applied an event twice. When it came, it got `ErrExpired`. `bisect` agreed, and `cat` printed hashes that the replica never had.

**Cause.** A late run moves the runs after it, and their checkpoints are then not trusted. But one that lies before the log's oldest run moved nothing, and was forgotten. So a floor that had been worked out without it passed for whole.

**Fix.** A node that refuses records as expired first notes that in the claims of the later runs that have begun to expire, and have no restore and follow no gap (`protocol.Omission`, from level 4). The oldest run then lies one position further on, as it would behind a gap. All else follows from what moved runs already do: the floor is blind until a restore or a check, marks are discarded, and a run that opens afterwards carries the blindness in its own checkpoints, so that the earlier ones can still be forgotten.

The claim goes on every such run, and not only on the oldest, since an opening may be naming a later one at that moment. A flag on the floor was the first idea. It would have had to be handed from each oldest run to the next, and to reach the checkpoints behind the floor.

**Test.** `TestARunThatIsRefusedAsExpiredStillCounts`, which follows the log until those runs are forgotten too.

**Cost.** One write of claims for the first refused pack. The log's positions move by one. A spool that only sends saved records again, after they have expired, makes the floor blind too. Below level 4 nothing changes.
