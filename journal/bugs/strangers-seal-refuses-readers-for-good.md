# A stranger's seal refused the readers for good

**Found by.** A model tester of the fixes on missing runs.

**How it showed.** After another room's recorder was sealed, `state --at` and `cat --until` exited 3 in a room that `bisect` answered. Two fixes had caused it.

**Cause.** They took any place that was written off for a gap.

**Fix.** Only a loss of the nodes' disks makes one. A seal gets a note, also for a time in the pause.

**Test.** `TestAStrangersSealGetsAReaderOnlyANote`, which fails without the fix.

**Cost.** If that recorder did hold a run of the room, `state` and `diff` go by what is left.
