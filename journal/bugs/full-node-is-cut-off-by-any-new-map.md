# A full node was cut off by any new map

**Found by:** model testers of the storage and of the operator's tools

**How it showed:** After any admin change a node on a full disk dropped every connection.

**Cause:** Each caller brings the newest map, and a map that couldn't be stored ended the connection.

**Fix:** The node takes the map, and fails its store, so that nothing is acknowledged or deleted under a map that a restart would forget. It stores the map before it opens the store again. On a disk that is merely full the map is now [stored anyway](full-disks-block-revoking-and-shortening-the-retention.md).

**Test:** `TestANodeThatCannotStoreAMapServesReadsAndThenMendsItself` in `internal/cluster/launch`.

**Cost:** None.

**What failed on the way:** Nothing.
