# A paused admin exited 0 for a dropped move

**Found by** a model tester of the fixes, on real processes.

**How it showed.** `admin set --copies 4` was paused across a takeover, and exited 0 with three copies.

**Cause.** Healers drop moves, but the command looked again only after a deletion.

**Fix.** It looks again after any change that can be dropped.

**Test.** `TestAnAdminWhoseMoveWasDroppedMeanwhileMakesItAgain`, which fails without the fix.

**Cost.** None is known.
