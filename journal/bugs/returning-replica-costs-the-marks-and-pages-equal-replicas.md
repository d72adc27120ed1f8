# A replica that returns to a much-loaded room costs the sweeper its marks

Status: fixed; the residue is a limit

**Found by.** A model tester of the later fixes to verdicts.

**How it showed.** A quiet room had a drift that had healed and expired. Eleven replicas loaded and unloaded it, and the first came back from its own snapshot. The equal replicas were then refused as `expired`, and listed as differing.

**Cause.** [A fix](split-in-a-much-loaded-room-is-not-posted-for-minutes.md) ends the lanes of closed logs past eight. If one goes on, the sweeper goes back to a snapshot, and a quiet room has none within retention. Only the marks knew that the running hashes differ by a healed drift.

**Fix.** The sweeper lists replicas as differing only by their last values of a key, or by hashes that they stated. The marks are still lost, so `bisect` refuses as `expired` until each replica logs a check at the same events.

**Test.** `TestEqualReplicasAreNotListedWhenAReturnCostsTheMarks` in `internal/debug/verdict`. `TestAnExpiredDriftThatHealedHasTheRecordsOfASplitThatLasts` there plays both pasts.

**Cost.** A real difference that only running hashes show isn't listed until a key or a check shows it.
