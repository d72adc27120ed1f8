# Passing read errors ended a log that was sent again

**Found by** the fault simulation, seed 1100000113.

**How it showed.** Read errors met every copy of some records while a restarted server sent them again. Its recorder got `ErrInGap`, and dropped the rest of the run. Readers got `chain` until the next scrub, which may be a day later.

**Cause.** A comparison took damage for a gap, and only a scrub read a lost block again.

**Fix.** A node reads such a block again each second, for a minute. A repeat waits up to 30 s for that.

**Tests.** `TestARepeatWaitsOutPassingReadErrorsButNotLastingOnes`, and that seed. Both failed without the fix.

**Cost.** Over lasting damage, the repeat is refused 30 s later than before. Its host is told, and the log has a gap.
