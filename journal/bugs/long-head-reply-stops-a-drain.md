# A reply that was too long stopped a drain, silently

**Found by:** a model tester who followed up leads in capture

**How it showed:** With 520 rooms of 600 KB of claims each, `admin drain` never ended.

**Cause:** Hand-off and repair asked about 512 rooms at once whatever their size, and hand-off took any error for an unreachable home.

**Fix:** A node answers a peer for as many rooms as fit in 8 MB, and the peer takes in one reply at a time. Hand-off logs a home's error.

**Test:** `TestAPeerIsToldOfNoMoreRoomsThanFitInAReply` in `internal/capture/node`.

**Cost:** None.

**What failed on the way:** Nothing.
