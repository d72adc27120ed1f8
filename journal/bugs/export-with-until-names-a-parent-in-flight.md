# An export with `--until` keeps a parent in flight for a skip

Status: fixed

**Found by.** The author of [another fix](parent-in-flight-at-the-live-end-is-named-skipped.md), by reading.

**How it showed.** The bound lay between an event and a parent that had yet to come. The room agreed, and the file named a skip.

**Cause.** A file with a bound doesn't say when it was made, so its reader can't tell that the hole was young.

**Fix.** If the range ends in the last 10 seconds and a live log may yet fill a hole in it, the export waits for that, as a query does.

**Test.** `TestAnExportWithABoundWaitsForAParentThatIsOnItsWay` in `internal/debug/verdict` fails without the fix.

**Cost.** Such an export of a room with a real skip takes up to 10 seconds longer.
