# A split in a room that was loaded 300 times isn't posted for minutes

Status: fixed

**Found by.** A model tester of the clients.

**How it showed.** A new misapplied event was neither listed nor posted, while `splits` said that all was swept.

**Cause.** A sweeper that keeps up finds every lane at its end, and then ended none. So each listing [judged every pair of the replicas that had left](few-hundred-unloads-take-bisect-and-sweeper-minutes.md), and the next waited ten times as long as that took.

**Fix.** With all lanes at their ends, the pass still ends those past eight whose logs have ended behind the others. The find's split is posted in 2 s.

**Test.** `TestASweeperThatKeepsUpEndsTheLanesOfReplicasThatHaveLeft` in `internal/debug/verdict` fails without the fix. The find's script passes.

**Cost.** If such a replica goes on after all, the sweeper goes back to a snapshot from before its end.
