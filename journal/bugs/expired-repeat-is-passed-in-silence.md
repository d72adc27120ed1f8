# A repeat of an expired record was passed in silence, if later ones were the same

**Found by** a schedule of `TestCrowdedSchedules`, in simulation only.

**How it showed.** One node took a record alone, and let it expire while the disks were full. A second recorder then gave that record and the nine after it again. `Saved` passed all ten, with no `ErrExpired`, and the first couldn't be read.

**Cause.** The recorder took expired positions for input that is only sent again, once a later record proved equal. That was a guess: nothing that outlives expiry shows that they were ever saved, or had this content.

**Fix.** The guess is gone, with its timer. Each stretch of expired positions gets one `ErrExpired` at once, and the log goes on.

**Test.** `TestARepeatOfAnExpiredRecordIsNotAcknowledgedInSilence` in `internal/capture/node`. The crowded schedules still put no lone copy beside a repeat: their check goes by `Saved` alone, which passes such a record as it does any that is reported lost.

**Cost.** An input that is recorded again after its start has expired now ends with that error, though all the rest is saved.
