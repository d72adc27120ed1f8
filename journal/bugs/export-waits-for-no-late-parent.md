# An export was refused for good because a parent was late

**Found by** a model tester of the debugger.

**Cause.** Only an export with bounds waited.

**Fix.** One with none waits too, and begins again if the parent comes.

**Test.** `TestAnExportWithNoBoundsWaitsForALateParent`, seen to fail without the fix.

**Cost.** Up to 10 seconds after a fresh skip.
