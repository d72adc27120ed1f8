# `--since REPLICA:POS` passed over another replica's gap

Status: fixed, with a residue

**Found by.** A model tester of the on-call engineer's commands.

**How it showed.** It agreed though the gap held events from after the bound, with the split among them.

**Cause.** A gap was placed by the cut at the next saved record, which lacks all that the gap held.

**Fix.** What the next check or restore has, beyond the records seen, must lie before the bound too.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "a gap that holds events from after --since". It failed without the fix, and the find's script now passes.

**Cost.** A gap that a resync from past the bound ends now refuses.

**What failed on the way.** Events that a replica applied in a gap, and that the restore after it dropped, leave no trace. Such a gap still counts as before the bound. `TestOpenBugEventsOfAGapThatARestoreDropped` in `internal/cli` shows it.
