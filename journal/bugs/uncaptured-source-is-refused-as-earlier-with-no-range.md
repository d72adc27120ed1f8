# A snapshot from an uncaptured replica is refused as `earlier`

**Found by.** A model tester of edge cases, in the round of these fixes.

**How it showed.** The text said that the replicas differed at `--since`, though none was given, and no range was named as missing.

**Cause.** A `from` that names no log was taken for any other blind start.

**Fix.** The refusal is `gap`, and names that log.

**Test.** `TestASnapshotFromALogThatWasNeverCapturedIsAGap` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** None measured.
