# `diff` showed a late parent as a difference

**Found by** a model tester of the debugger.

**Cause.** A hole at the end of an open log was filled in at once.

**Fix.** `scope.AwaitParents` gives a young hole the rest of its grace, by the verdict's measure of age, and refuses if the log is silent.

**Test.** `TestDiffGivesAMissingParentItsGrace`, seen to fail without the fix.

**Cost.** Up to 10 seconds after a fresh skip.
