# Past retention, a repeat is called healed by one of its keys

Status: open

**Found by.** The project's own campaign, once its judge checked `healed` under retention: `many_faults` of `TestFeatures` with seed 770025.

**How it showed.** A replica applied an event of two keys again. A skip of its own then made one key equal with a peer's. The report names the `duplicate` with that key alone, as healed, though the other key stays wrong. It does name a later split as `lasting`.

**Cause.** By reading: a repeat counts on a key only where the other side's value is known, and the peer's records of the second key had expired.

**Fix.** None has been tried.

**Test.** `TestOpenBugARepeatLastsOnAKeyThatTheOtherSideHasLost` in `internal/lab/truth`.
