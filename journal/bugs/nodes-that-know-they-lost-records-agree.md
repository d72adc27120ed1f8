# Restored nodes agreed over the split that they had lost

**Found by** a model tester, on real processes.

**How it showed.** All three were put back from a backup, logged an old disk, and `bisect` said `agree`.

**Cause.** Copying from peers that were behind too counted as catching up, and left no trace.

**Fix.** A node that has heard all its peers and is still in doubt keeps the time from its disk's last use until now. Peers pass that on, and heads give it as a write-off. An answer that a run from then could change is refused as `gap`.

**Test.** `TestNoNodeCanTellARunThatARestoreOfAllHasLostFromNone` demands the refusal, where before the fix it demanded `agree`. The tester's script showed the bug until this fix.

**Cost, and what is left.** Closed rooms get no bare `agree` after such a restore, or after all indexes are lost, unless `admin confirm --nothing-lost` is run. A lost replica that no record names, beside live ones, goes unseen.
