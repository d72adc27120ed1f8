# Own hashes are ignored after a drift that also spoils unrecorded state

Status: fixed

**Found by.** A model tester of the verdicts.

**How it showed.** A key and some unrecorded state went wrong together, and the key was overwritten. With one replica an event ahead, the report said that all had healed and `--since` agreed, though every `own_hash` differed.

**Cause.** A drift leaves a trace in the running hash, which made the recorded states seem to differ for good, and so to account for the own hashes. The fallback looked only at both logs' very last records.

**Fix.** A pair keeps its drifts since the own hashes last agreed, and its last run of unequal own hashes. At the end that run is a split if the running hashes, with those drifts, are equal.

**Test.** `TestOwnHashesAreComparedAfterADriftThatHealed` in `internal/debug/verdict`, which fails without the fix.

**Cost.** None measured.

**What failed on the way.** It can't be settled at each comparison, since a drift is known only once its stretch closes on every lane. So if those own hashes become equal again, only the key's drift is reported.
