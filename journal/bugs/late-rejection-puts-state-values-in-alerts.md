# A late rejection put values of the state in alerts

**Found by.** A model tester of the fixes to the packages.

**How it showed.** A group's shape had a word of the state, also under `--mask-values`, and one bug made a group for each such word.

**Cause.** A regression of [the fix for late rejections](late-rejection-blames-the-reducer.md): the shape was that of the whole payload, with the values that were read.

**Fix.** It is that of the event's own payload.

**Test.** `TestALateRejectionsShapeHasNothingOfTheStateThatItRead`, which failed without the fix.

**Cost.** None.
