# An export refused its own range beside a closed log and a slow clock

Status: fixed

**Found by** a model tester of the fixes to exports.

**How it showed.** A file from `export --since TIME --until POS` called a closed log `unflushed`.

**Cause.** The fix for [a time after the export](export-of-an-unloaded-room-agrees-past-its-end.md) held `--since` against the time through which the file is whole, which a slow clock lowers.

**Fix.** A range that ends at a position is not held against that time.

**Test.** `TestAnExportAnswersItsOwnRangeBesideAClosedLogAndASlowClock` in `internal/cli`. The find's script passes.

**Cost.** None.

**What failed on the way.** Nothing.
