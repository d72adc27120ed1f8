# A late tail had a merged block copied once for each run in it

**Found by.** A model tester of the store.

**How it showed.** 400 short runs behind a late tail grew from 2 MB to 370 MB, and filled all three disks.

**Cause.** Postponed expiry copied a whole block for each entry of each run.

**Fix.** A pass lists the due blocks of all of a room's postponed runs, copies each once, and points all their
entries at it in one write. A block that can't be read keeps its file.

**Test.** `TestALateTailHasEachBlockAfterItCopiedOnce`, in which 4 KB became 97 KB. It failed before the fix, and
the tester's script now passes.

**Cost and what is left.** The copy may still use half of the reserve. The tester suggested keeping the old file
instead, but the copy is now no larger than what it frees, and one live log would hold every file of a crowded
disk.
