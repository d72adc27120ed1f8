# A healthy room is refused while its late log is behind

Status: a limit

**Found by.** A model tester of the verdicts.

**How it showed.** Four commuting card moves. One log opened with a restore after two of them, and was one event behind. The answer was the refusal `earlier`.

**Cause.** The other side's state at that cut is constructed by replay, and without the fourth move an event writes to a column that no record lists. The replay lacks that key, so the constructed hash is wrong.

**Fix.** In part. A blind last stretch is now replayed on all its keys, and a write to any other makes all of its end unknown. That needs the reducer to show the write. The find's command answers only with the keys that it was given, so its script still shows the refusal. Of 3,000 random rooms of such moves with a Go reducer, about 10 are still refused too, since a key that differs at the two starts has no known end.

**Test.** `TestAHiddenWriteLeavesTheRecordsOfASpoiledSnapshot` in `internal/debug/verdict` has two pasts with the same records and the same answers of the reducer, in one of which `agree` is wrong. `TestMovesWithHiddenWritesAreRefusedUntilTheLateLogCatchesUp` asserts the refusal, and its end.

**Cost.** A blind last stretch with events out of range costs its events times its keys.

**What failed on the way.** Nothing tells a hidden write from a real difference between the hashes, so to drop that comparison would agree over unequal replicas. That settles a restore that gives only a hash. One that lists its state names the key, so a replay on all the listed keys might decide it. That has not been tried. The refusal ends when the late log catches up.
