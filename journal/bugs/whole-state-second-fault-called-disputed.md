# A whole state's second fault is called `disputed`

**Found by.** A model tester of the verdicts.

**How it showed.** A replica's second wrong event got no replica, though the reducer took a side.

**Cause.** That replica's state was lost to replay since its first fault, and an unknown replay counted as not wrong.

**Fix.** Where both sides found one hash, the other side's state is borrowed. It convicts only if the other's record is reproduced from it, and the checker gets it too.

**Test.** `TestASecondFaultInAWholeStateIsMisappliedToo` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** None measured.
