# Two opening restores outvote a replica that a third sides with

Status: fixed

**Found by.** The judge of real states, in the late capture `a_fault_in_a_whole_state` 4091.

**How it showed.** Of four replicas, two held a wrong state from before capture. A healthy one was named for a `drift` at its opening restore, though the fourth held the same state.

**Cause.** Only restores at one cut have a vote on an unequal start. The fourth log opened at a later cut, so nothing asked whether all the others agree against the one that is named.

**Fix.** No replica is named if another log opens with a state that it held, with no `from`, or if a third lineage differs from its opponent by something older than the records.

**Test.** `TestTwoLogsThatOpenAlikeDoNotOutvoteAReplicaThatAnotherSidesWith` in `internal/lab/truth`.

**Cost.** A replica that really began wrong is reported as a drift with no replica once another has copied it with no `from`, or while a third differs from the others too.
