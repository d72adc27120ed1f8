# Two servers that each write a `Date` at once get the right reducer refused

Status: fixed

**Found by.** A model tester of the clients and connectors.

**How it showed.** The documents differed for good, but `bisect` refused as `reducer`, no split was listed, and the sweeper's health check failed.

**Cause.** Replay loses each side at its own event, so it never reaches the other's there. That unknown result counted against the reducer.

**Fix.** An unknown result counts for nothing if the sides really came to differ, the reducer has passed its trial on at least three events, and neither record is replayed from a snapshot that no replay has borne out.

**Test.** `TestTwoReplicasThatEachGoWrongOnTheirOwnEventDoNotConvictTheReducer` in `internal/debug/verdict`.

**Cost.** A reducer that is wrong on just those two events, in a stretch that also has a real fault, now names one of them. That is [the open bug of a rare operation](reducer-wrong-on-a-rare-operation-blames-the-healthy.md).
