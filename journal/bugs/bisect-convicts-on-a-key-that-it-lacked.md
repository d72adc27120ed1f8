# `bisect` blamed the sound replica, if the reducer read a key that no record listed

**Found by:** a model developer, by trying `compare`'s fault on `bisect`

**How it showed:** The replicas' build had a tax rate as a constant, and the reducer read it from the state. Without that key it gave just what the faulty replica had recorded, so the sound one was named.

**Cause:** The judge takes a replay's values whether or not the reducer says that it lacked a key.

**Fix:** Before a record is convicted, a replay that lacked a key is made again with the value that the lineage last recorded. Unless it is still wrong, the split is `disputed`, or is refused where no other record had the same inputs.

**Test:** `TestAReplayThatLackedAKeyConvictsOnlyOnceItHasThat` in `internal/debug/verdict`.

**Cost:** One more replay for each culprit. The faulty replica isn't named in its place, and a reducer that doesn't name the key gets no conviction: a verdict reads no entire state.
