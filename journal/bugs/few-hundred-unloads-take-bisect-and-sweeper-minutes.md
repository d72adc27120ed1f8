# A room that is loaded and unloaded a few hundred times takes `bisect` minutes

Status: fixed

**Found by.** A model tester of the clients.

**How it showed.** One replica kept a room, and others loaded it in turn, applied two events and closed. 150 loads took 10 s, and 800 had no answer in 11 minutes.

**Cause.** Two. A round's length was set before its copies began, so one round opened a lane for every load, and each pair was judged on all the events since. Then `behind` searched every replica's records for each one that lacks events.

**Fix.** A round ends once a lane has begun eight copies. `behind` searches a lineage only if it doesn't pass through a record already found. 400 loads take 0.8 s of CPU, and 2,000 take 4 s with `members` lines and 14 s without.

**Test.** `TestReplicasThatLoadARoomInTurnTakeNoWorkByTheirCube` in `internal/debug/verdict` fails without the fix. The find's script passes.

**Cost.** None known. Where each load brings a new origin, the work still grows by the square of the loads.
