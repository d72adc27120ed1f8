# A drift was in neither half of a time

**Found by** a model tester of the core.

**How it showed.** The whole room named a drift that a check had shown before T. `--until T` agreed, and so did `--since` just after it.

**Cause.** The only match that holds the check came after T, and `--since` went by the check's position alone.

**Fix.** Before `--since` agrees over an older split, it asks about the range before. If that agrees, the drift is named. An export that begins at the bound reaches back to it, and refuses as `earlier`.

**Test.** `TestADriftThatOnlyALaterMatchShowsIsAfterSince` in `internal/cli`.

**Cost.** A second query, for a `--since` that agrees in a room with an older split.

**What failed on the way.** Nothing.
