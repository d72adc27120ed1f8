# A repeat of an expired record is passed in silence, if later ones are the same (open)

**Found by** a schedule of `TestCrowdedSchedules`, in simulation only. Seed 7000000788 shows the same with a saved record that expired while all disks were full.

**How it shows.** One node took a record alone, and let it expire while the disks were full. A second recorder then gave that record and the nine after it again. `Saved` passed all ten, with no `ErrExpired`, and the first couldn't be read.

**Cause.** It is deliberate: `pump.suspect` takes expired positions for input that is only sent again, once a later record proves equal. That is true of the content, but nothing shows that the expired records were ever acknowledged, and they aren't kept from this acknowledgement on.

**Why it is open.** Reporting them would make an error of every rerun of an old input. No other fix was tried. The crowded schedules no longer put lone copies beside repeats.

**Test.** `TestOpenBugARepeatOfAnExpiredRecordIsNotAcknowledgedInSilence` in `internal/capture/node`, expected to fail.
