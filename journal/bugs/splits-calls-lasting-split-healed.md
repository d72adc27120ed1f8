# `splits` calls a lasting split healed after a gap and a restore

**Found by.** A model tester of histories.

**How it showed.** The wrong replica's log had a gap and then a restore, and the split was listed as healed.

**Cause.** `healed` was the lack of an open incident on a lineage in use, and a gap ends a lineage.

**Fix.** Healing needs a place that ended the split. A restore with no known source is none. If the key changed in the gap, nothing proves that the split lasts either, and `healed` is null.

**Test.** `TestARestorePastAGapProvesNoHealing` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** None measured.
