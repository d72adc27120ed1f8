# `--nothing-lost` cleared an earlier restore

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** After a restore that lost a split, the folders were moved. A true `admin confirm --nothing-lost` then got the room `agree`.

**Cause.** Both times were merged into one.

**Fix.** Times that don't overlap, or that end over an hour apart, are kept apart. The flag clears only the last.

**Test.** `TestAnAdminsWordOnAMoveClearsNoEarlierRestore`. It fails without the fix, and the tester's script no longer shows the bug.

**Cost.** A move that wasn't cleared before the next one takes `--ever`.
