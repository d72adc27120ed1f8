# Own hashes lend their rank to a later drift

Status: fixed

**Found by.** The project's own campaign, in `TestFeatures`.

**How it showed.** With several drifts and `own_hash`, the culprit was a key's drift that another split preceded.

**Cause.** Own hashes that differ were put down to the first drift whose two records lie around them, and that drift took their rank. They may have shown another change.

**Fix.** The key's drift is named only if no other split comes before its own record. Otherwise the culprit is an earlier drift that may also be the cause, or the own hashes' drift with no key.

**Test.** `TestPinnedFeatures` in `internal/lab/truth`, with `one_bug_many_times` 9030 and `shared_faults_of_any_kind` 8057. Both fail without the fix.

**Cost.** Such a report may name no key.
