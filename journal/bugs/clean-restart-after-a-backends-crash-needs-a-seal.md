# A clean restart after one backend's crash needed a seal

**Found by** a model tester of [the change that brought it](../a-generation-is-one-life.md).

**How it showed.** One backend of PostgreSQL was killed, and rooms were answered again once it had recovered. After the next clean restart, closed rooms were refused until a seal.

**Cause.** That recovery empties the unlogged table of lives, and begins no life. Running recorders had noted the life once, so the next one didn't find it.

**Fix.** A recorder notes the life again whenever it reads all rows for a node, as one that has just started would.

**Cost.** One more statement every 2 s for each node and prefix. Loads and questions make none.

**Test.** `TestACleanRestartContinuesALifeInWhichABackendCrashed` in `registry/postgres`.
