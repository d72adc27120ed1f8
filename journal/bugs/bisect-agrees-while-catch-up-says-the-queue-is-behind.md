# `bisect` agreed over a split that waited in a host's queue

Status: fixed

**Found by** a model tester of the clients.

**How it showed.** A replica moved to a Go server whose recording queue was 30 s behind, and misapplied an event. Its `CatchUp` said so, and `bisect` agreed 12 s later.

**Cause.** The [roll call](agree-over-unheard-move.md) took a recorder that waits for its host as present, to [spare other rooms](one-stuck-recorder-refuses-other-servers-rooms.md). But the opening of a log can wait in the queue too.

**Fix.** It is absent unless it has caught up within 10 s, or 1.5 s if it is a `record`.

**Test.** `TestAReplicaMayHaveMovedIntoAHostsQueue` in `internal/capture/node`.

**Cost.** While any recorder waits for a queue or the rest of a line, a room in which a closed replica lacks events gets no `agree`.
