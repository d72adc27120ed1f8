# A merged snapshot blames the healthy replica

**Found by.** A model tester who followed up earlier testers' leads.

**How it showed.** A healthy replica merged a peer's snapshot. A lasting fault was then called healed, and the healthy replica was named for a drift.

**Cause.** The merge's source was guessed, and a lineage that no replica was on any longer counted as healed.

**Fix.** A guessed source convicts nobody and heals nothing: the split is carried over the restore (`carriedOver` in `verdict/blame_guesses.go`).

**Test.** `TestAMergedSnapshotHealsNothing` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** None measured.

**What failed on the way.** The campaign made no merged snapshots then. `TestMergedSnapshots` now does, and found [two](split-heals-across-a-merge.md) [more](merge-that-brings-a-parent-is-a-lasting-skip.md).
