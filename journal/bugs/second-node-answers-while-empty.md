# A cluster's second node answered for it while it was empty

**Found by:** a model tester of the operator's tools

**How it showed:** After `admin add` to a cluster of one, most answers were `agree`, `gap` or "no such room" until the new node had filled.

**Cause:** Readers take any record to have two copies, so that all nodes but one are enough. What one node had saved had one.

**Fix:** The map that adds the second node sets `Lost`, as `remove --lost` does. A newcomer no longer counts as mended for a list of the rooms.

**Test:** `TestASecondNodeAnswersForNothingUntilItHasFilled` in `internal/capture/node`.

**Cost:** From that `admin add` until the second node has started, queries are `unavailable`, as saving always was.

**What failed on the way:** Nothing.
