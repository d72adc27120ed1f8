# An idle room of whole states is refused once a log expires

**Open.** Found by a model tester of the fixes on verdicts. No fix was tried.

**Cause,** by reading. `requireLikeExpired`, which is new, holds one log's running hash against another's rebased one. With no opening restore they never match.

**Test.** `TestOpenBugAnIdleWholeStateAgreesWithAnExpiredLog`, expected to fail.
