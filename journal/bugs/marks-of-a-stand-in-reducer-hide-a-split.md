# Records that another reducer had cleared were never replayed

**Found by** a model tester of verdicts, with two pasts of one room. It was listed as a limit, with a note under `--verbose`.

**How it showed.** Replicas applied two events in different orders. The sweeper's reducer, which wasn't their build's, gave both records, and they ended equal. Under the query's reducer one record was wrong. `bisect` agreed, and `--exhaustive` named it.

**Cause.** The [exam](marks-of-another-reducer-hide-a-split.md) holds only the replays that decided a split. Those that cleared a record left no trace of who had made them.

**Fix.** The book notes the stretches in which a reducer cleared records in place of their own build's, with its name. A reducer is a build's own if it has that name, or was given for it. A query under any other name passes over those stretches again. If its reducer doesn't give a record, it trusts no mark from there on. Records that all replicas have alike need no reducer, and make no such stretch.

**Options.** To distrust all marks after the first such stretch is simpler. But each rollout leaves one, so every page would replay the days since the last deploy. To have the new sweeper do the room again makes all of that its own stretch, and so repeats at each deploy.

**Tests.** `TestTwoReducersLeaveTwoPastsOfOneRoom` now wants the answer of `--exhaustive`. `TestAQueryReplaysOnlyWhatAnotherReducerClearedForABuildNotItsOwn` bounds the work after a rollout.

**Cost.** None under the sweeper's own name, or where each build has its reducer. A command's name is its text, so one that is spelt otherwise than the sweeper's replays all that was reordered. Two runs each, in memory, on a busy machine:

| Events | The sweeper's name | Another name | No marks |
| --- | --- | --- | --- |
| 10,000 | 19 and 21 ms | 25 and 31 ms | 30 ms |
| 400,000 | 10 and 12 ms | 356 and 433 ms | 561 ms |

**What is left** is [a reducer that changes and keeps its name](reducer-that-keeps-its-name-inherits-the-marks.md).
