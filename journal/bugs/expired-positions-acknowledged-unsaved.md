# New records at expired positions were acknowledged and thrown away

**Found by:** a model tester of the clients

**How it showed:** A room was made anew under its name after its log had expired. `record` printed `saved`, and no node held the records.

**Cause:** `Compare` counted expired positions as equal, for a writer that only sends again.

**Fix:** The reply counts them apart. They are never acknowledged by themselves, and are `ErrExpired` unless a later position of the run proves equal to what is saved. The log goes on either way.

**Test:** `TestExpiredPositionsAreNotAcknowledged` in `recorder`.

**Cost:** A writer that sends only expired positions again, or those and then new ones, gets the error too. `TestExpiredIsNotLost` now expects it, and the fault simulation allows it at positions that are old enough.

**What failed on the way:** Nothing that outlives expiry can tell a repeat from other content: the floor has one chain hash, which needs the whole run to check.
