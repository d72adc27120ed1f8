# A report counts only the first few replicas

Status: fixed

**Found by.** A model that read the code for constants which decide an answer.

**How it showed.** The `positions` of a `duplicate` or an `order` split had at most eight replicas, and `behind` took its `first` and `since` from four.

**Cause.** Both limits were meant to bound the reading.

**Fix.** Every replica in use is asked. Replicas that lack the same events share the search.

**Test.** `TestEveryReplicaCountsHoweverManyThereAre` in `internal/debug/verdict`, which fails without the fix.

**Cost.** Where every replica lacks other events, `behind` takes a search for each pair.
