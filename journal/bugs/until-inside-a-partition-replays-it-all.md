# An `--until` inside a partition replays all of it

Status: open

**Found by.** A model tester, from a limit that the docs stated.

**How it showed.** In a swept room of 3 million events, such a query replayed 107,000 events for a partition of 5 minutes, and 680,000 for one of 20. It took 1.5 and 4.7 s.

**Cause.** No replica held the range's last cut, so its states are constructed by replay, in both orders. The marks say only that the whole stretch ended equal, which rules out no `order` split in a part of it.

**Fix.** None. The code was read and the script run again, but no fix was written. The sweeper would have to record which events commute. [A later trace](../a-bound-at-a-partition.md) took a third to a half off the time, with the same replays, and found that a bound just after a partition can be as slow.

**Test.** `TestOpenBugAnUntilInsideAPartitionTakesFewReplays` in `internal/debug/verdict` shows it. So does the find's script, with the same counts as before.
