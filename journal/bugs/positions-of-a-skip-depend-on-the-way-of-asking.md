# A skip's positions depend on the way of asking

Status: fixed

**Found by.** The judge of real states, in `a_fault_among_lives` 11000120.

**How it showed.** The culprit is the same, but the pass lists under `positions` a replica's record of the skipped event, and the definition on whole logs doesn't. Both positions are true.

**Cause.** Not traced. That replica later loads the skipper's equal state with no `from`, and the skipper goes back to the empty state and applies the event.

**Fix.** The skipped event is looked up on every compared lineage, as a repeated one is.

**Test.** `TestASkipsPositionsAreTheSameHoweverItIsAsked` in `internal/lab/truth`.

**Cost.** One search for each lineage. It wasn't timed with thousands of loads.
