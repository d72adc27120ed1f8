# A capture that began late agrees over an error that cancels an older one

Status: open

**Found by.** A model reviewer of the checkers, in 1 of 5,700 generated late captures.

**How it showed.** No log opens with a restore. One replica miscounted a key before its log began, and later miscounts it back. That record is captured, and two others applied the same event rightly, but `bisect` agrees. The replicas do end equal.

**Cause.** Not traced. The replica's log lacks the earlier event, so the key's first match probably comes after both errors.

**Fix.** None has been tried.

**Test.** `TestOpenBugALateCaptureAgreesOverAnErrorThatCancelsAnOlderOne` in `internal/lab/truth`.

**Cost.** None.
