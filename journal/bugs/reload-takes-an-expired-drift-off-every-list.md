# A reload takes an expired split off every list

Status: fixed

**Found by.** A model tester of the alerts.

**How it showed.** A lasting split expires, and replicas load snapshots with no `from`. The alert ends, though they still differ.

**Cause.** An expired split stayed listed only while a lineage in use was known to descend from each side, and then only while the judge still had that very split. Once the loads have expired too, the judge sees only a difference from before the range.

**Fix.** A side also counts as in use while its replica is, and any such earlier difference may be the split. The listing then says only that nothing shows a healing.

**What failed.** This fix was undone twice, since `TestRoomsThatAreSweptAsTheyExpire` rejected one room of 128: `each_migrates_in_its_own_time`, seed 2, whose replicas are equal. But `bisect` refuses that room as `expired`, and its records are those of a room that differs. The judge of real states was wrong to demand a healing that nothing proves. `CheckExpiredListing` now lets that one sentence pass, only beside that refusal and only in a room that had a real fault. `TestOnlyARealSplitMayBeListedAsNotKnownToHaveHealed` holds it to each of those bounds. Seeds 1 to 6 of each scenario then passed.

**Cost.** A room that heals with no record to show it keeps its alert until its replicas log equal checks, or one is resynced.

**Tests.** `TestAnExpiredSplitStaysListedThroughWhatProvesNothing` and `TestAnExpiredSplitStaysListedOnceALaterLoadHasExpired`.
