# The two hashes of a drift were an error once the peer had loaded the drifted snapshot

**Found by** a model tester of the core.

**How it showed.** Exit 2, "that makes no split there yet".

**Cause.** `LoneDrift` declined if the peer's log ended with the events of the record that shows the drift, though it had them only from that snapshot.

**Fix.** It declines only if the peer goes on to those events from the reported state itself.

**Test.** `TestAPageOfADriftThatThePeerHasSinceLoaded` in `internal/cli`.

**Cost.** None.

**What failed on the way.** Without the hashes the room still agrees: no match shows the drift, and both replicas are then wrong alike.
