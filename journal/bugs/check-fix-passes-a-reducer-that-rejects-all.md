# `--check-fix` passed a reducer that rejects every event

**Found by.** A model tester of the last fixes.

**How it showed.** A misapplied event should have changed nothing. A reducer that only throws `Rejected` got "the fix works".

**Cause.** A regression of [the fix for right rejections](check-fix-turns-down-a-reducer-that-rightly-rejects.md): any rejection gave the expected values.

**Fix.** Such a reducer is also tried on the last 16 earlier events that had an effect. If it rejects one and lets none change anything, it is no fix. If it rejects only some, the case passes no judgement.

**Test.** "a reducer that also rejects the events before it isn't the fix", which failed without the fix.

**Cost.** A right fix that also rejects an earlier event gets exit 2. A case with no such earlier event can't tell a right rejection from a blanket one, and [exits 2](rejecting-all-still-fixes-a-loaded-room.md).
