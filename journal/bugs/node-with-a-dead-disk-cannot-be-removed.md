# A running node with a dead disk couldn't be removed

**Found by.** A model tester of the admin commands.

**How it showed.** `remove` waited for ever, and `--lost` referred back to it.

**Cause.** "Lost" went by a ping.

**Fix.** It goes by `IsOfUse`: a status, with no broken disk.

**Test.** `TestANodeWhoseDiskIsBrokenCountsAsLost`. It failed without the fix, and the script now passes.

**Cost.** None.
