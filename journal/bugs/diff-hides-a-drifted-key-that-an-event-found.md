# `diff` withholds a drifted key that an event has found, if its earlier write isn't in the log

Status: open

**Found by** a model tester of the fixes to exports.

**How it showed.** After a hash-only restore, a drift that an event found and a hash-only check, `diff` printed no key and exited 3. It used to print the key.

**Cause.** It comes of the fix for [keys that a check disproves](state-and-diff-exit-0-on-keys-that-a-check-disproves.md). A drift explains a check's hash only if the lineage's own records show the key's earlier value.

**Fix.** None has been tried. The peer's record of the same event has that value. The earlier fix stays, since without it a wrong value is printed with exit 0.

**Test.** `TestOpenBugDiffShowsADriftThatAnEventFoundBeforeACheck` in `internal/cli`.

**Cost.** None.

**What failed on the way.** Nothing.
