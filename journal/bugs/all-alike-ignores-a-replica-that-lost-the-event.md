# "All alike" ignores a replica that has lost the event

Status: fixed

**Found by.** The judge of real states, in `a_bug_that_comes_back_after_restores` 11000190 and `a_fault_with_own_hashes` 11000275.

**How it showed.** Past retention, a skip was called healed because two replicas had taken the wrong side, though a third was right and still differed. In the other room a skip was called lasting, though the two replicas in use had overwritten the key and were equal.

**Cause.** A replica whose record of the event has expired sees no split there. When the only right side on record was out of use, such a replica counted neither for nor against all being alike.

**Fix.** Its keys now decide. It counts as alike if no split has it apart from the wrong side, and both end with the same in the split's keys. It keeps the split from healing if another split has them apart and those keys aren't seen to be equal.

**Test.** `TestReplicasAreNotAllAlikeWhileOneHasLostTheEventAndDiffers` and `TestASplitHealsAgainstAReplicaThatHasLostItsEvent` in `internal/lab/truth`.

**Cost.** For such a split the keys' last records are looked up, and an idle key that all really share is reported as not healed while another split lasts.

**What failed on the way.** Asking that both have the same events left the second room wrong, since each was behind the other.
