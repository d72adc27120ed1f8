# `compare` can pass an event with two outcomes by luck

**Open. Found by** a model tester of pages. It is what is left of [an earlier bug](readers-answer-by-luck.md).

**How it shows.** A build has two outcomes for a few events of a range. If each happens to give the recorded one, the room is `reproduced`, and a deploy's gate passes.

**Cause.** Each event is replayed once. Only a room's first difference is repeated, and a sample of 32 events that all the rooms of a query share.

**What would fix it.** Repeating every event would cost at least eight times the replays, so it would have to be an option. That wasn't built.

**What to do.** Compare a range that has many events of each kind, or compare again: one that differs once is then repeated.

**Test.** `TestOpenBugAnEventOutsideTheSampleDoesNotPassByLuck` in `internal/cli`, expected to fail.

No number of replays ends it: a single event with even odds passes eight of them once in 256 times. And `TestCompareReplaysARecordOnceForAllReplicas` holds a comparison to 1.5 replays an event.
