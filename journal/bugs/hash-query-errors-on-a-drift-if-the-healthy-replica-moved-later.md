# `bisect --hash` exited 2 on a drift if the healthy replica moved after the page

Status: fixed

**Found by** a model tester that checked clients' histories.

**How it showed.** It said that a later record shows a drift, "but that makes no split there yet".

**Cause.** The two replicas were compared at the later record that shows the drift, and the healthy one never got that event.

**Fix.** Where the other log doesn't reach that record whole, `verdict.LoneDrift` describes the drift from its own lineage, and the checker proves it. The page's hash is the evidence that the state already had it.

**Test.** `TestAnUnshownDriftNeedsNoLaterRecordOfTheOtherReplica` in `internal/cli`.

**Cost.** None known.

**What failed.** Comparing the later record with the healthy replica's state at the page found nothing, since the judge names drifts only on events that both sides have.
