# `state` and `replay` take a late log for whole if its first event has no parents

Status: fixed

**Found by** a model tester, as a lead.

**How it showed.** On a healthy log that began in a running room, `replay` gave other hashes than `cat`, and `state` gave the keys that it had seen as all of the state.

**Cause.** A link asks only a log's first event whether it began late. `bisect` asks the rest once a split rests on the empty start, and the other readers never did.

**Fix.** They ask too, if the log lacks an origin's first events (`lineage/late.go`).

**Test.** `TestALateLogWhoseFirstEventHasNoParentsIsNotTakenForWhole` in `internal/cli`.

**Cost.** `state` and `diff` read the end of a log that has no opening restore. If every replica has skipped an origin's first event, they refuse the keys that no event has touched, as for a late log, which leaves the same records.

**What failed on the way.** Nothing.
