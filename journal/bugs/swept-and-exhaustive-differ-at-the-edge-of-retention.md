# Swept and exhaustive answers differ at the edge of retention

**Found by.** A model tester who followed up earlier testers' leads.

**How it showed.** One agreed and the other refused, each way round.

**Cause.** The sweeper's state was from before the edge, and knew of splits whose records had expired. A pass that starts blind doesn't.

**Fix.** Whether the replicas differed at the start goes by the retained records in both cases (`verdict/rank_since_states.go`).

**Test.** `TestMarksChangeNoAnswerAtTheEdgeOfRetention` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** None measured.
