# A spell of full disk set the retention's clock back

Status: fixed

**Found by:** a model tester of the operator's tools

**How it showed:** A node's disk was completely full for 30 s, under a retention of 32 s. Records that should have gone within 48 s could be read after 60.

**Cause:** The clock's reading is kept in the index, which such a disk doesn't take. When the node opened its store again, it took the whole spell for a stop, of which little counts.

**Fix:** A process hands the clock on from one opening to the next.

**Test:** `TestTheClockGoesOnThroughAReopeningAfterAFullDisk` in `internal/capture/store`. Only the tester's script covers the node's passing it on.

**Cost:** None. A node that is restarted during the spell still counts all of it as a stop, and keeps its records longer. Its disk has no other reading, and a wall clock that had leapt would expire them early.
