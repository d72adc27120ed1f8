# In an outage large records were copied into the host's heap

**Found by:** a model tester of the clients

**How it showed:** 40 checks of 16 MiB took 904 MiB.

**Cause:** Each of 32 streams took at least one whole record, and nothing counted their bytes.

**Fix:** Streams share 16 MiB by their real bytes. An entry of over 256 KiB is read only once there is room for it in another 16 MiB. A stream whose nodes answer gives up waiting if that room hasn't moved for 2 s.

**Test:** `TestLargeRecordsWaitInTheSpool` in `recorder`. `TestALargeRecordThatIsStuckHoldsUpNoOther` has the wait.

**Cost:** Fewer large records are under way at once. While some rooms' nodes are down and their large records hold the room, the others' aren't bounded by it.

**What failed on the way:** Nothing.
