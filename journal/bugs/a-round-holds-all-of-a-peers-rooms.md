# A round of repair held a summary of every room of a peer

Status: fixed

**Found by:** a model that reread the node.

**How it showed:** In a test, a round fetched every page of a peer's rooms before it compared one. Each node lists all its peers' rooms every ten minutes, and a room's name outlives its records, so that memory grew with the history.

**Cause:** The pages were gathered first, and then compared by groups.

**Fix:** Each page is compared as it comes.

**Test:** `TestARoundHoldsOnePageOfAPeersRoomsAtATime` in `internal/capture/node`.

**Cost:** A refill makes more and smaller calls and commits for its claims. It still lists all that it lacks before it copies.

**What failed on the way:** Nothing.
