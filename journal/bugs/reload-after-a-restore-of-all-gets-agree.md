# A load after a restore of all nodes turned a `gap` into `agree`

**Found by.** A model tester, on real processes.

**How it showed.** A room was refused after the restore, and agreed once it was loaded again.

**Cause.** A pause refused only until the live recorders had vouched.

**Fix.** A pause that such a restore may have emptied refuses every answer that it could change.

**Test.** `TestALoadAfterARestoreOfAllNodesEndsNoDoubt`, and the tester's script.

**Cost.** Those refusals.
