# A resynced skip turned unknown while an event was in flight

**Found by** a model tester of questions and alerts.

**How it showed.** After a resync with no `from`, `healed` was `true` only while both logs ended at the same events.

**Cause.** A restore that may be a merge was cleared only by equal ends at one cut.

**Fix.** A restore with the very hash of a state on another's lineage shows that the two were level and equal then. That proof stands until the judge sees them differ.

**Test.** `TestAResyncWithNoFromStaysHealedWhileAnEventIsInFlight`. It fails without the change. The tester's script passes.

**Cost and what is left.** A log that has had a gap since still gives `null`.
