# A resync from a lineage whose start has expired passes for a healing

Status: fixed

**Found by.** The judge of real states, in `a_bug_that_comes_back_after_restores` 7200121.

**How it showed.** A replica repeated an event, a peer copied its state, and it later loaded that peer's. The peer's own restore had expired. The duplicate was called healed, though the key still differed.

**Cause.** The rule that a snapshot of unknown source heals no key that still differs looked only at lineages that begin with a restore, and not at those that begin where retention does.

**Fix.** It also covers the wrong replica's own later lineage, if that runs back into what has expired.

**Test.** `TestAResyncFromALineageWhoseStartHasExpiredHealsNoKeyThatStillDiffers` in `internal/lab/truth`.

**Cost.** If that peer differs on the key by a fault of its own, the first split is reported as not healed too.

**What failed on the way.** The first fix also covered a rollback within the split's own lineages, whose source is known, and kept a healed duplicate open. `TestPinnedTinyRooms` has that room, `retention_restore` 69489253.
