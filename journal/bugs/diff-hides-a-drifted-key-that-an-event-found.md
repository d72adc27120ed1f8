# `diff` withheld a drifted key that an event had found, if its earlier write wasn't in the log

**Found by** a model tester of the fixes to exports.

**How it showed.** After a hash-only restore, a drift that an event found and a hash-only check, `diff` printed no key and exited 3. It used to print the key.

**Cause.** It came of the fix for [keys that a check disproves](state-and-diff-exit-0-on-keys-that-a-check-disproves.md). A drift explained a check's hash only if the lineage's own records showed the key's earlier value.

**Fix.** If the differences that the two replicas' records give add up to the difference of their state hashes, they are proved, whatever a check has doubted. A second drift, on that key or another, spoils the sum, and is still refused.

**Test.** `TestDiffShowsADriftThatAnEventFoundBeforeACheck` in `internal/cli`.

**Cost.** After such a check, `diff --key` reads both whole states.

**What failed on the way.** Nothing. `state` has no peer to ask, and still refuses there. So does `diff` at a cut that the doubted replica never passed through, since the hash that is constructed there may leave the check out.
