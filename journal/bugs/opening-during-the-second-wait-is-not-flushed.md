# An opening that came during the second wait wasn't flushed

**Found by.** A model that read the code.

**How it showed.** With a source that delays two openings, `bisect` agreed over a split from before the question.

**Cause.** A log that first showed after the second wait was taken to be newer than the question.

**Fix.** One whose run began before the question is waited for.

**Test.** `TestAnOpeningThatComesDuringTheSecondWaitIsWaitedFor`.

**Cost.** One more wait for each.
