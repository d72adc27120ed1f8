# The marks recalled a key's value for a lineage that had changed, and a sound replica was blamed

**Found by** a model tester of an old and full cluster, three times, on real processes.

**How it showed.** Each took over 4,096 records between two uses of a key.

- A stopped node came back with records that the others had expired. A drift was then put "before position 1", ahead of the real culprit.
- A snapshot's source came late. The sweeper and `--live` blamed its sound maker for the loader's drift.
- A log was found to have begun late, in a room with some expired log. The room was refused, healthy or not.

**Cause.** A long search for a key's last value is remembered, also in the marks, and also if it ends with "unknown" or "absent". That answer depends on the lineage's links and on how it begins. It was kept by position alone, so it outlived both. A query's full pass forgets it, but is left out once any log has begun to expire.

**Fix.** A recollection has a digest of the links that the search followed, and of the lineage's start if it got that far. One that doesn't fit the forest is dropped. That also covers a hole which repair fills. To remember no unknown value would have missed the third case, and a changed source.

**Tests.** The three named `TestAKeysValueIsSoughtAgainOnce…`. Each failed as above.

**Cost.** A search that reached the floor is made again when the floor moves, and a value whose record has expired is forgotten.
