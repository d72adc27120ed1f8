# A drift that only hashes show stays unhealed

Status: fixed

**Found by.** The judge of real states, in `one_bug_many_times` 11000205, and in `three_faults_on_one_key` 40009 of `TestFeatures`.

**How it showed.** A real drift is named with no key, and as not healed, though the replicas end equal.

**Cause.** By reading, there are two. In the first room two keys drift under one check's hash, and one of them drifts again after that check and after the next, so no drifts that events show add up to one check's change. In the second, under `--since`, the `own_hash` is equal again only after a last repeat, and the pass keeps no `own_hash` of a repeat that changes the state.

**Fix.** `healed` is `null` where only hashes show a split and a later fault has moved them.

**Test.** `TestTwoKeysThatDriftUnderOneHashAreNotSaidToLast` and `TestOwnHashesThatALastRepeatHealsAreNotSaidToDiffer` in `internal/lab/truth`.

**Cost.** See [the entry on healing](../unknown-healing.md).
