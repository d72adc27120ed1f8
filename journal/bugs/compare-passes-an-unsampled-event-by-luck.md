# `compare` can pass an event with two outcomes by luck

**Open, and in part fixed. Found by** a model tester of pages. It is what is left of [an earlier bug](readers-answer-by-luck.md).

**How it shows.** A build has two outcomes for a few events of a range. If each happens to give the recorded one, the room is `reproduced`, and a deploy's gate passes.

**Cause.** Each event is replayed once. Only a room's first difference is repeated, and a sample.

**What is fixed.** Twenty such events with even odds all pass once in a million times. So luck needs a rare kind of event, which is just what an even sample of 32 misses. The sample now also has the query's first event with each field, and with each short word in a field, such as `"op":"merge"`. An object gets 64 fields and a field 64 words, so that ids don't crowd out the rest. `TestAnEventOfARareKindDoesNotPassByLuck` failed without that.

**Cost.** Up to 8,192 more replays a query. A 7 MB export of an old room took 3.8 to 4.1 s on four shared cores, before and after.

**Fixed later: payloads full of ids.** A model tester found rare kinds that the sample missed. In `["merge","id7"]` the ids used up the array's 64 words, and an object of 40 cells with ids used up the 1,024 traits. Those passed in 12 and 9 of 12 runs. An array's first three elements now have words of their own, and each depth has its own 1,024 traits. That allows about 25,000 replays a query. `TestIDsCrowdNoRareKindOutOfTheSample` failed without it.

**What is left** is an event that looks like the others, and has two outcomes only by its numbers or by the state that it meets. No number of replays ends that: a single event with even odds passes eight of them once in 256 times. Repeating every event would cost eight times the replays, and `TestCompareReplaysARecordOnceForAllReplicas` holds a comparison to 1.5.

**What to do.** Compare a longer range, or compare again.

**Test.** `TestOpenBugAnEventOutsideTheSampleDoesNotPassByLuck` in `internal/cli`, expected to fail.
