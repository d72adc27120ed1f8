# One room's members lines ran the nodes out of memory

**Found by:** a model tester of bad input and guards

**How it showed:** With 1,500 replicas that each listed all 1,500, two or three nodes died.

**Cause:** Every save of a room wrote all its claims again, 88 MB here. Every description of the room decoded each list anew, and one call carried them all.

**Fix:** A claim of over 1 KB has a key of its own in the index, and is written when it changes. Equal long lists are decoded into one slice. A recorder splits a call whose lists pass 4 MB. The index's unflushed writes are bounded.

**Test:** `TestALongClaimIsWrittenOnlyWhenItChanges` in `internal/capture/store`. `TestEqualLongListsOfMembersShareTheirMemory` in `internal/capture/node`.

**Cost:** A room's claims are still held whole while it is written to, and sent whole to a reader.

**What failed on the way:** Nothing.

## No bound on a room's lists

They grow by the square of the replicas, up to 10 GB within the limits of one list. Past 256 MB no reply holds the room, so by the code it can't be read, and each round of repair that meets it fails.

**Fix:** A node refuses a list of over 1 KB that would take its room's claims past 100 MiB. The recorder ends that log with the error, and its room refuses. Sharing equal lists was rejected on paper: in a room that grows, no two are equal.

**Test:** `TestARoomsListsOfMembersHaveALimit` in `internal/capture/node`.

**Cost:** A new limit, which about 1,600 replicas reach if each lists all by UUID.
