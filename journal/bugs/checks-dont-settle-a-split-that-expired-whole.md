# Restores did not settle a split that had expired whole

**Found by** a model tester of questions and alerts.

**How it showed.** All replicas loaded one state and checked it, and the room stayed refused as `expired`.

**Cause.** A life with no retained record counted as in the range, because the restore that replaced it was.

**Fix.** Such a life has no part in a verdict once it is out of use.

**Test.** `TestASplitThatHasExpiredWholeIsSettledByRestores`. It fails without the change. The tester's script passes.

**Cost and what is left.** None known.
