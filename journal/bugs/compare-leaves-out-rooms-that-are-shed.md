# `compare` left out rooms whose openings waited in a spool

**Found by:** a model tester of overload

**How it showed:** Past capacity it exited 0, and never mentioned a damaged room.

**Cause:** It took the nodes' list of rooms as complete.

**Fix:** It first musters all recorders for all partitions. If one with no registry hasn't vouched for 10 s, or a restore of all nodes may have lost a room, the list may be short, and it exits 3.

**Test:** `TestReadersHaveAShedRoomSavedOrRefuse` in `internal/capture/node`.

**Cost:** One muster. `compare` can't exit 0 past capacity, or beside a silent recorder with no registry. Nodes of v0.6 answer that muster for one partition only.
