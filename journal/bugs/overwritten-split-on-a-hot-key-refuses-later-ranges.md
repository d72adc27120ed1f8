# An overwritten split on a busy key refuses later ranges

**Found by.** A model tester who followed up earlier testers' leads.

**How it showed.** A wrong value was overwritten at once, yet a much later `--since` was refused as `earlier`.

**Cause.** A split heals only at a match, and a busy key has none for long.

**Fix.** `verdict/rank_since_states.go` looks at whether the replicas really differed at the range's start.

**Test.** `TestAnOverwrittenSplitOnABusyKeyRefusesNoLaterRange` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** None measured.
