# Past retention, a `content` split is called healed while a third replica differs

Status: fixed

**Found by.** A long run of the project's own campaign: `a_bug_that_comes_back_after_restores` with seed 780229.

**How it showed.** `a` and `b` had two payloads for an event, and `a` then restored from `b`. The split was called healed, though `c` had the first payload and never equalled `b` again.

**Cause.** Such a split lasted only if two lineages in use were seen to hold its two records, and that of `c` had expired.

**Fix.** A lineage that has lost its record of the event may hold either. The incidents are now also looked up by key, so many `content` splits before a resync no longer take time by their square: 20,000 take about a second, where a tester measured 22.

**Test.** The specimen `a_bug_that_comes_back_after_restores-780229` in `internal/lab/truth`, and that seed in `TestPinnedSeeds`. Both fail without the fix. No test bounds the time.

**Cost.** Past retention such a split isn't called healed while that lineage differs on its key, even if a later split is the cause.

**What failed on the way.** To ask that the difference be seen where the records begin missed the whole room, in which a later split lies in the same stretch.
