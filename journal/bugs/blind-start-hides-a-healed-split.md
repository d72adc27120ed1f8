# After lost records, `--since` can agree over a split that has healed

Status: open

**Found by.** The property tests of bounds, in 5 of about 3,000 generated rooms.

**How it showed.** Records before `--since` were lost or had expired. The whole room had a split in the range, which healed, and `bisect --since` said `agree`. It was a `drift`, an `order`, a `skipped` or a `content` split.

**Cause.** By reading, and not traced in each room: one of the records that show the split lies before the range, and is gone. After a blind start the judge drops a difference with no cause once it goes away.

**Fix.** None yet. To refuse on every such difference would also refuse healthy rooms whose events' keys depend on the state. An export avoids it by [beginning earlier](../ranges.md).

**Test.** `internal/cli/bounds_open_test.go`, `TestOpenBugAHealedSplitThatRestsOnLostRecordsBeforeSince`.

**Cost.** None.

**What failed on the way.** No change to the judge was tried.
