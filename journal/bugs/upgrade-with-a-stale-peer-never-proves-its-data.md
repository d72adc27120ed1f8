# In an upgrade, a peer that had been down couldn't vouch for a node's data

Status: fixed

**Found by:** a model tester of the fixes to the nodes. It came with [keeping such data apart](foreign-data-folder-accepted.md).

**How it showed:** One node had missed 600 rooms whose names come first. With the third down, the two sound nodes never got ready. With the third on a new disk, the only holder of those rooms refused its own data.

**Cause:** A node asked its peers only about its own first 512 rooms.

**Fix:** It then goes through each peer's list, and asks about the first rooms that both have. If the peers that answer have no rooms at all, it does without one that is down. While it waits its log names the way out.

**Test:** `TestAnEarlierReleasesDataIsProvedThoughAPeerHasMissedMuch` in `internal/capture/node`.

**Cost:** Another cluster's data that shares no room's name is compared with all of a peer's rooms before it is refused. Two nodes that both have rooms and share none still wait for the third.
