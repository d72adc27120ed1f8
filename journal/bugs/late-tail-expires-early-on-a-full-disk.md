# On a full disk, a late tail expired before its time

Status: fixed

**Found by:** a model that reread the node's expiry. The manual stated it as a limit.

**How it showed:** Positions 51-100 came nine minutes after 101-150, under a retention of ten. With every disk full, all 150 read as expired two minutes later.

**Cause:** Records that wait for a late tail are copied to a later file. With no room for the copy they were let go, and readers begin after the last position that has expired.

**Fix:** With no room, the files that hold them stay instead, until there is room or the tail is due. Their other records expire as usual.

**Test:** `TestALateTailIsKeptOnAFullDiskToo` in `internal/capture/node`.

**Cost:** Those files' space comes back up to one retention later. It takes a copy of over half the reserve, or a disk that something else has filled.

**What failed on the way:** Nothing.
