# Records that a damaged spool turned into a gap were not counted

**Found by:** a model tester of the clients

**How it showed:** `Lost` was 0, and no error came.

**Cause:** `View.Read` passed over damage without saying so.

**Fix:** It says so, and the reader reports the positions between the sound entries as `ErrSpoolDamaged`.

**Test:** `TestRecordsThatTheSpoolLosesAreCountedAndTold` in `recorder`.

**Cost:** Positions that the host itself jumped just there are counted too.

**What failed on the way:** Nothing.
