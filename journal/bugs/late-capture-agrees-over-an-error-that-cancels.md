# A capture that began late agrees over an error that cancels an older one

Status: fixed

**Found by.** A model reviewer of the checkers, in 1 of 5,700 generated late captures.

**How it showed.** No log opens with a restore. One replica miscounted a key before its log began, and later miscounts it back. That record is captured, and two others applied the same event rightly, but `bisect` agrees. The replicas do end equal.

**Cause.** The wrong record changes nothing, and follows no event that did. In a log with no opening restore, that may be the redelivery of an event from before capture.

**Fix.** By [the gate](../the-gate.md), a late log gets no `agree` until it has given a hash of its whole state. Equal hashes then make `agree` true in both pasts. A split that descends from such an ignored event is only a lead.

**Test.** `TestAnErrorThatCancelsAnUncapturedOneLeavesTheRecordsOfARedelivery` and `TestASplitAfterWhatMayBeARedeliveryIsOnlyALead` in `internal/debug/verdict` play both pasts.

**Cost.** A healthy late capture with no restore is refused until each replica logs a check.
