# After one lost line, a replica's later splits are in no list

Status: fixed

**Found by.** A model tester of the clients and connectors.

**How it showed.** One bad line made a gap. The replica's later drift, repeat, skip or other payload was in no list, and `splits` and the metrics said that all was well.

**Cause.** After a gap nothing says which events a replica has, until a restore or a check with a cut. `bisect` refuses then, but the sweeper had no word for it.

**Fix.** Such a room is listed under `failing` until the replica gives a cut, with a gauge and a rule. The splits themselves still can't be named: the lost record may have been any event, or a restore.

**Test.** `TestAReplicaWithNoCutSinceAGapIsListed` in `internal/debug/verdict`, and `TestRoomsWithNoVerdictAreListedButSpoilNoHealth` in `internal/debug/sweep`. Both use new fields, so only the find's script was seen to fail.

**Cost.** A healthy room with such a gap is listed too.
