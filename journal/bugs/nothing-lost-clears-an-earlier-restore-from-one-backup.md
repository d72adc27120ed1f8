# `--nothing-lost` cleared an earlier restore from the same backup

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** All nodes were restored, which lost a split. Within an hour two were put back from the same backup, while the third had all. After `admin confirm --nothing-lost`, `bisect` agreed.

**Cause.** Two notes were taken for one loss if the older ended after the copies were made. That holds for any two restores from one backup.

**Fix.** A peer notes a loss only after it has heard this node. So a note from before the node was first found behind is of an earlier loss, whatever the copies' age. So is one that an admin has confirmed, which takes no clock.

**Test.** `TestAnAdminsWordOnASecondRestoreFromOneBackupDoesNotClearTheFirst` in `internal/capture/node`. It fails without the fix.

**Cost, and what is left.** If the nodes' clocks differ by over 2 s, one restore may count as two, and take `--ever`. With no `admin confirm` between them, two count as one if the second begins within 2 s of the first one's note, by the two nodes' clocks.
