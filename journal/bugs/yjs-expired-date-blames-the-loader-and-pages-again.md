# A loader is blamed once its source's fault has expired

Status: fixed

**Found by.** A model tester of the clients.

**How it showed.** A Yjs server wrote a `Date`, which no snapshot holds, and stored the document later. Once that event had expired, and its last `check` had not, `bisect` named the healthy server that loaded the document for a `drift`, and the webhook posted it.

**Cause.** A drift of a whole state at a restore was moved to the source's event only if replay found that event. With none in view it stayed on the loader.

**Fix.** If the source's start has expired, and replay neither reproduces nor convicts any of its events that are left, the difference counts as older than the records. It stays a drift if another lineage came to the source's state by itself.

**Test.** `TestALoaderIsNotBlamedOnceItsSourcesFaultHasExpired` in `internal/debug/verdict`. The find's script passes, with one post.

**Cost.** A snapshot of a whole state that was really spoiled on the way is refused as `expired` if its source has no replayable event left and no other replica differs from the loader.
