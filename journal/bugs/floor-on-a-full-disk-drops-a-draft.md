# A floor on a full disk dropped the short records of a draft

Status: fixed

**Found by** reasoning about [short records](../spelling-short-records.md#expiry). No release has it.

**How it showed.** The disk filled while acknowledged records were only in a draft and the write-ahead log. The records that they rest on then expired. The node got room and started, and lost power before the draft became a block. After the next start it lacked the draft's records, and reported no damage.

**It could lose acknowledged records.** Nothing in that is particular to one node, so disks that fill together and a power cut of all would have taken every copy. The records are at most about five minutes younger than expired ones.

**Cause.** A replay judged a short run as a new arrival is judged, and refused one that rests on expired records.

**Fix.** The floor may be younger than the acknowledgement, as damage may. So the end of a replay takes such runs, with the floor's chain hash and values, and reads them before the store opens. One that the floor kept no values for, since it was refused when it came, becomes damage and counts as no copy.

**Test.** `TestAReplayKeepsShortRecordsThatRestOnAFloor` and `TestAReplayShowsNoRecordsThatCameAfterTheirFootingExpired` in `internal/capture/store`.
