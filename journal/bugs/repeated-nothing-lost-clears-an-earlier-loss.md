# `--nothing-lost` still cleared an earlier, real loss

**Found by** a model that read the fixes.

**How it showed.** A room agreed over a lost split, in two ways. The command was run twice for a later move of folders, as after an error. Or it was run once, for a harmless removal of two nodes within an hour of the loss.

**Cause.** A repeat stood for "the earlier times too". And a removal's lapse has no beginning, so it overlapped every earlier one, and was merged with those of the last hour.

**Fix.** Only `--ever` clears earlier times. A removal ends any lapse that was known before its map. One with no beginning is otherwise merged only with notes of the last 10 s. That alone wasn't enough for a model tester's script, which took less.

**Tests.** `TestAnAdminsWordOnAMoveClearsNoEarlierRestore` and `TestAnAdminsWordOnARemovalClearsNoEarlierRestore`. Both failed without the fix.

**Cost.** One loss counts as two, and takes `--ever`, if nodes note it over 10 s apart by their clocks. The request has one more field.
