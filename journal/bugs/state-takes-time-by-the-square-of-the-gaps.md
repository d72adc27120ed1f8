# `state` takes time by the square of a room's gaps

Status: fixed

**Found by.** A model that fixed the ranges.

**How it showed.** It took 6 s in a room with 5,000 gaps, where 34e9928 took 0.04 s.

**Cause.** Tracing the lineages worked out the cut after every gap, and each has a hole for every gap before it.

**Fix.** Readers leave those cuts out until they need one (`lineage.Trace`).

**Test.** `TestAStateTakesNoCheckpointForEachGap` in `internal/cli`.

**Cost.** None known.

**What failed on the way.** A restore whose `from` doesn't settle its source still has all the cuts worked out.
