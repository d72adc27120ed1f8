# Two sales of the last item are never named

**Open.** Found by a model tester of the fixes on verdicts. No fix was tried.

**Cause,** by reading. Each replica rejects whichever event comes second. `rejectedAlike` holds only if the record in hand changed nothing, so the other order's replay is unknown.

**Test.** `TestOpenBugEventsThatRejectEachOtherAreAnOrderSplit`, expected to fail.
