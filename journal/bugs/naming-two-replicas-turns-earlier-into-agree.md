# Naming two replicas turns a refusal as `earlier` into `agree`

Status: fixed

**Found by.** A model tester of the last fixes.

**How it showed.** A wrong replica left after an idle range, and only a third one had a later record. The whole room was refused for that range, but the named pair agreed.

**Cause.** [A fix](until-revives-a-replica-that-was-replaced.md) looked for a record past the bound only in the named logs.

**Fix.** It looks in all the room's.

**Test.** `TestANamedPairKeepsAReplicaInUseThatTheWholeRoomDoes` in `internal/cli`. The find's script passes.

**Cost.** Such a query also seeks the bound in the other logs, if one of the two has left.
