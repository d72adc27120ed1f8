# A claimed parent that changes nothing when it comes makes a drift

Status: fixed

**Found by.** A model tester of verdicts.

**How it showed.** A healthy replica's opening restore claimed a late parent, with no `except`. Another event did that parent's work before it came, and the replica was named for a healed drift.

**Cause.** [The gate](../the-gate.md) knew only of claimed events that went on to change the state.

**Fix.** A drift that rests only on cuts is `undecided` if either side goes on to get a claimed event on its key, the key was used in between, and the reducer changes nothing there either. The last two conditions keep a bad load named beside an ordinary redelivery. Following only the restore's own log missed a parent that came after a move.

**Test.** `TestAClaimedParentThatChangesNothingWhenItComesIsNoDrift` and seed 85843 of `TestNoStartOfCaptureConvictsAHealthyReplica`, in `internal/debug/verdict`, fail without the fix.

**Cost.** For such a drift, the later stretches that hold a check or a repeat are read. That wasn't measured.
