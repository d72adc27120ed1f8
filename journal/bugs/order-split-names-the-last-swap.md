# Of several `order` splits in a stretch, the last is named

**Found by.** A model tester of the verdicts.

**How it showed.** The culprit was a descendant of the first pair whose order mattered.

**Cause.** A stretch got one `order` split, and the search for it went from the end.

**Fix.** `judge/order.go` bisects from the front for the first swap that changes the outcome, claims the keys that it changes, and repeats for those left. Keys that depend on no other are searched on their own events alone.

**Test.** `TestTheFirstOfSeveralOrderSplitsIsNamed` and `TestManyOrderSplitsInOneStretchTakeFewReplays` in `internal/debug/verdict`. The first fails on the old code, and the find's script now passes.

**Cost.** One bisection for each unequal key. A room of ragged puts on 5,000 keys went from 364,000 replays to 42,000.

**What failed on the way.** A search of the whole stretch for each key took their product.
