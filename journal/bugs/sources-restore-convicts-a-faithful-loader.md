# A source's restore convicted a faithful loader

**Found by** a model tester of this round's fixes, as a lead from two generated rooms.

**How it showed.** A replica drifted just after its restore, and another loaded its snapshot, with a `from`. The drift was put on the loader.

**Cause.** The restore at the `from` position passed for proof that the source was sound at the snapshot, though it came before it.

**Fix.** At that position only a check is proof. Otherwise the source's later records must show it, as after an event.

**Test.** `TestASourcesOpeningRestoreConvictsNoLoader`, seen to fail without the fix. Both rooms now get a drift on no replica.

**Cost.** A load that is really spoiled there names its replica only once the source has recorded that key or a check.

**The judge** of generated rooms had the same mistake: it accepted the blame on a faithful loader there, and demanded some replica. `loadsUnchecked` now treats a restore as it does an event, so it rejects that blame and allows a drift on no replica.
