# Hocuspocus: an `onLoadDocument` hook that returns its document takes the verdict from every room

**Found by.** A model tester of the clients and connectors.

**How it showed.** An application's `onLoadDocument` that returned its document left a gap at each load.

**Cause.** Hocuspocus applies a returned document with no origin, which passed for a peer's update with no envelope.

**Fix.** While a document loads, an update with no origin is this server's own.

**Test.** `hosts.test.ts`, "a Hocuspocus hook that returns its document leaves no gap". It failed without the fix, and the find's script now passes.

**Cost.** None.

**What failed on the way.** Nothing.
