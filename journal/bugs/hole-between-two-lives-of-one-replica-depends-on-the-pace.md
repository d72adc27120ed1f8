# A hole between two lives of one replica was a skip only in short rounds

**Found by** a pinned seed of `lab/truth`, once the index had added marks. The test throws a die for each mark, so it then drew other bounds. The bug is older than the index and the verdict's stages.

**How it showed.** Replica a applied an event, and then loaded a snapshot from b, for which that event was only late. `--until b:30` agreed under the oracle and at the default pace, and named a skip at paces of 1, 3 and 8. At those, `--since b:31` was refused as `earlier`, where the oracle names the skip.

**Cause.** A side of an incident stands for every copy that the pass has yet to come to. In a short round a's first life was held against b and its copy together. The copy never got the event, so it hadn't come late for that side. Pair by pair, b's hole is late, and the other lies between two lives of one replica, which counts only for healing.

**Fix.** `staysInOneReplica`: if the event came for all on a side but the one replica that is on the other, the sighting is one between that replica's lives.

**Test.** `TestAHoleBetweenTwoLivesOfOneReplicaHasOneAnswerAtEveryPace` in `internal/lab/truth`. The judge of real states accepts both answers to `--until b:30`, so only the comparison of ways shows the bug.
