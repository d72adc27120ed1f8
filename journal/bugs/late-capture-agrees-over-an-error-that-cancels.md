# A capture that began late agrees over an error that cancels an older one

Status: open

**Found by.** A model reviewer of the checkers, in 1 of 5,700 generated late captures.

**How it showed.** No log opens with a restore. One replica miscounted a key before its log began, and later miscounts it back. That record is captured, and two others applied the same event rightly, but `bisect` agrees. The replicas do end equal.

**Cause.** The wrong record changes nothing, and follows no event that did. In a log with no opening restore, that may be the redelivery of an event from before capture.

**Fix.** None is right in every past. A healthy replica that had the event before its log began, and gets it again, leaves the same records, and there `agree` is right. An opening `restore` decides it. For the same reason a later split may be named in place of an ignored event among a late log's first, as in `many_faults` 60014 and `one_bug_many_times` 60056 and 70042.

**Test.** `TestAnErrorThatCancelsAnUncapturedOneLeavesTheRecordsOfARedelivery` in `internal/debug/verdict` has the two pasts. `TestOpenBugALateCaptureAgreesOverAnErrorThatCancelsAnOlderOne` in `internal/lab/truth` shows the bug.

**Cost.** None.
