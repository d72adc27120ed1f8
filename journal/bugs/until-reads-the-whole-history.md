# An `--until` read back to the oldest hole

**Found by** a model tester of [the fix that caused it](rare-wrong-answers-in-rooms-with-habits.md).

**How it showed.** In a swept room of 200,000 events with 400 harmless holes, it read 1.1 MB, against 0.17 MB.

**Cause.** Each hole's record was read for its parents.

**Fix.** Another log's checkpoint that has heard of nothing new fills all the older holes at once. The tester's script now reads 0.19 MB.

**Test.** `TestAnUntilReadsNoOldHolesAgain`, which failed before.
