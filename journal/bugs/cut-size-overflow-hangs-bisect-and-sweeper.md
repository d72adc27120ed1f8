# Large sequence numbers hang `bisect` and the sweeper

**Found by.** A model tester of the guards.

**How it showed.** A room of 8 records with large legal numbers made both loop for ever.

**Cause.** `Cut.Size` wrapped round.

**Fix.** It saturates at 2^63, so no legal cut is refused.

**Test.** `TestCutsOfMoreEventsThanAWordCounts` in `internal/debug/verdict`. It wasn't run on the old code, where the find's script shows the hang. That script now passes.

**Cost.** None measured.
