# Yjs: an observer's write under its transaction's origin is never sent, and an innocent event is blamed

**Found by.** A model tester of the clients and connectors.

**How it showed.** An observer that wrote under its transaction's origin made an edit that was never sent.

**Cause.** Peers' transactions were told from local ones by origin.

**Fix.** They are known by identity, which came with [the fix of Hocuspocus's stop](hocuspocus-never-stops-while-a-peer-is-busy.md).

**Test.** `integrations/yjs/test/documents.test.ts`, "what an observer writes under a peer's origin is an event". It failed without the fix, and the find's script now passes.

**Cost.** None.

**What failed on the way.** Nothing.
