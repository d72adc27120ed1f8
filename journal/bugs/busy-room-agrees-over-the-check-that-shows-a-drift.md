# A busy room agreed over the check that showed a drift

**Found by** a model tester of the fixes.

**How it showed.** With events in flight, `bisect` asked for checks, got one that listed a drifted value, and agreed.

**Cause.** Each check followed events that no peer had yet, so it lay past the last match.

**Fix.** No `agree` is given over such a check, unless each other replica's shows the same change. The query waits up to 10 s for a live peer to get those events, and judges again. Otherwise it refuses as `undecided`. If every peer has ended and is merely behind, there is nothing to compare, and the report agrees with a note.

**Test.** `TestNoAgreementOverACheckThatFollowsAnEventInFlight`. The tester's script passes.

**Cost.** That wait and a second pass, only where a check shows a change.
