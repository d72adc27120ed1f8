# Restored nodes agreed while a newer recorder was paused

**Found by** a model tester, on real processes.

**How it showed.** `bisect` agreed over a lost split until that recorder resumed.

**Cause.** The backup's roll passed for the whole roll.

**Fix.** That of [the restore that agreed](nodes-that-know-they-lost-records-agree.md).

**Test.** `TestNoNodeCanTellARunThatARestoreOfAllHasLostFromNone` demands the refusal, where before the fix it demanded `agree`. The tester's script showed the bug until this fix.

**Cost, and what is left.** As there.
