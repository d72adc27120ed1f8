# In an upgrade from the first release, a log that was being opened gets a false gap

Status: a limit

**Found by.** A model tester of the operator's tools.

**How it showed.** A Go server of fb16ec3 was loading rooms when the nodes were stopped for the upgrade. Up to 17 of 300 rooms were then refused as `gap`, though its spool was sent and no record was lost.

**Cause.** The nodes stored the opening, but the recorder never had the answer, so its spool has no epoch for the run. The next recorder gives it a new one, and nothing ends the first.

**Fix.** Given up. That spool holds neither the epoch nor the session that the claim has. So the same records are left if another server opened the log and died with its records unsent, and there the gap is real. `seal` ends the empty run.

**Test.** `TestAnOpeningInFlightAtTheUpgradeIsTheTwinOfALostRun` in `internal/cluster/succession` has the claims of both pasts, and the seal.
