# Past retention, a repeat is called healed by one of its keys

Status: fixed

**Found by.** The project's own campaign, once its judge checked `healed` under retention: `many_faults` of `TestFeatures` with seed 770025.

**How it showed.** A replica applied an event of two keys again. A skip of its own then made one key equal with a peer's. The report named the `duplicate` with that key alone, as healed, though the other key stayed wrong.

**Cause.** The judge weighs a repeat key by key. The peer's records of the second key had expired, so there it saw only a difference that might be older, and nothing tied that to the repeat.

**Fix.** A repeat that is named on one key also gets each other key that it changed, if that still differs from the same peer for a cause that may be older.

**Test.** The specimen `features-many_faults-770025` in `internal/lab/truth`, and that seed in `TestPinnedFeatures`. Both fail without the fix.

**Cost.** None measured.

**What failed on the way.** Nothing.
