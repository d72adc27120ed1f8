# A merge that brings a late parent is called a lasting skip

Status: fixed

**Found by.** The project's own campaign, once it made merged snapshots.

**How it showed.** A healthy replica had an event before its parent, and got the parent by merging a snapshot. It was named for a `skipped` event that hadn't healed.

**Cause.** A place that had only heard of some of a restore's events was taken for its source though the states differed, so the new lineage kept that place's holes.

**Fix.** Such a place is a source only if it held the restore's state.

**Test.** `TestPinnedMerges/healthy_in_any_order_at_all/12` in `internal/lab/truth`, which fails without the fix.

**Cost.** A spoiled snapshot with no `from`, of a replica that had skipped an event unawares, starts blind.

**What failed on the way.** The old lineage still ends without the parent, and is named for a skip that has healed. A real skip that a resync mends leaves the same records.
