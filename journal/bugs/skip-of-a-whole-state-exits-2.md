# A skip of a whole state exits 2

**Open.** Found by a model tester of the fixes on verdicts. No fix was tried.

**Cause,** by reading. With no snapshot `Checker.skipped` can't replay the event, and `contrast` takes that for no difference.

**Test.** `TestOpenBugASkipNeedsNoSnapshot`, expected to fail.
