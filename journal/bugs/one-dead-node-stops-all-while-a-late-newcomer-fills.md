# One dead node stopped every room while a new one filled

**Found by:** a model tester of the operator's tools

**How it showed:** A node died between `admin add` and the new node's start. No query was answered and no log opened until the new node had filled.

**Cause:** A node counted as new, and so voted while it filled, only once every peer had said that it knew no earlier life of it. Meanwhile two nodes were not ready.

**Fix:** All peers but one are enough, after a second. If the last does know of an earlier life, it belies the node when it returns.

**Test:** `TestANewNodeVotesWhileItFillsThoughAnotherDiedBeforeItStarted` in `internal/capture/node`.

**Cost:** None.

**What failed on the way:** Nothing.
