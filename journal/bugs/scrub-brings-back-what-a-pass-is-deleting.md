# A scrub put back into the index a block that expiry was about to delete

Status: fixed

**Found by:** a model that traced a rare failure of `TestRecordsThatExpireBesideAHoleAreNoDamage`

**How it showed:** A node said that it held records whose file had gone, until something read them.

**Cause:** A pass marks records that it can't cut off as unreadable, and deletes their file at its end. A scrub in between found the block sound, and took it for a file that had been put back.

**Fix:** A scrub mends nothing from a file that is due.

**Test:** `TestAScrubDuringAPassBringsBackNothingThatHasLapsed` in `internal/capture/store`.

**Cost:** None.
