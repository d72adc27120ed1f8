# A snapshot that is ahead of its source takes a healed drift off the list (open)

**Found by** the independent check's `deploys`, and then by random rooms.

**How it showed.** A drift in a room with no `from` was found, and was later neither listed nor failing. One of the room's logs was unflushed. That run's records weren't kept, so it is only inferred that this is the same bug.

Rooms of three replicas were generated to match: one drift, moves and a resync with no `from`, and a sweep after each of 14 steps.

| | Rooms | Listed at the end | Left no trace, and `bisect` agrees | Unhealed, and then listed as unsettled | Healed, and then gone |
| --- | --- | --- | --- | --- | --- |
| Drifts in memory, all logs on time | 600 | 587 | 13 | 0 | 0 |
| Half of them at a load, logs up to four sweeps late | 1,000 | 970 | 10 | 17 | 3 |

The shortest room of each group was read. No drift that lasted left the list without a word. The three that went were spoilt loads, and came back with the late records.

**Cause.** Another replica's snapshot with no `from` arrives before the records that lead to it. The earlier, spoilt load is then doubted, and `bisect` refuses as `undecided` or `earlier`. `listing.followUp` keeps a split that can't be named any more only if it hadn't healed. So this one is gone until those records come, and for good if they never do. Whether its kept incident still gives it a row wasn't tested.

**Why it is open.** No fix was built. The doubt comes from `mayLackRecordsAt`: the later snapshot has no past on record and all the earlier load's events, so an unrecorded replica may be the source of both. That an open log has yet to reach its cut makes that unlikely, but only those records rule it out, and a guess may not clear a doubt. Listing the drift as unsettled would page for a room that has healed.

**Test.** `TestOpenBugAHealedDriftStaysListedBesideASnapshotThatIsAheadOfItsSource`, expected to fail.
