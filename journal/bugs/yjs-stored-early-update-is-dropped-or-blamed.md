# Yjs: an early update in a stored document is dropped at the next store, splits the replicas, or gets a false culprit

**Found by.** A model tester of the connectors.

**How it showed.** A stored document held a client's first and third updates. After an edit and a store the third was gone, or replicas treated it differently and a healthy event was named.

**Cause.** One flag said whether Yjs's pending parts were clients' or the document's. It was false after a load and true after the first client update, and `save` served both the store and the log's snapshots.

**Fix.** The flag is gone. The replica remembers what *events* left waiting, which is what a replay has. It swaps that in for each peer's event and each snapshot, and tries the rest again afterwards as its own event. `save` is always `Y.encodeStateAsUpdate`. The rest is put back even if an observer throws.

**Test.** `integrations/yjs/test/documents.test.ts`, "an early update in a stored document..." and a seeded one with clients' updates in any order. It failed without the fix, and the find's script now passes.

**Cost.** Waiting parts are decoded once more for each peer's event.

**What failed on the way.** Setting all waiting parts aside is simpler, but the reducer keeps those that an event left, so the event that frees them would be blamed. "what an event leaves waiting..." pins that.
