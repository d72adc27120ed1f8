# Late parents keep an ended alert firing

**Found by.** A model tester of [an earlier fix](upgrade-resolves-lasting-skips.md), which caused it.

**How it showed.** While a replica kept getting parents late, an expired split's alert fired on after a resync and equal checks.

**Cause.** Any hole in its grace kept all of a room's alerts from ending.

**Fix.** It keeps only those of the splits that left the list during that wait.

**Test.** `TestLaterHolesKeepNoEndedAlertFiring`, seen to fail without the fix.

**Cost.** A sweeper that restarts within that grace ends the alert until the skip is listed again.
