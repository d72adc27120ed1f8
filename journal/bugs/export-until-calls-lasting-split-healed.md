# A file from `export --until` called a lasting split healed

**Found by.** A model tester of the on-call engineer's commands.

**How it showed.** It did so if the replicas had moved after the range.

**Cause.** In the file their logs ended at the bound, and the newest lists left them out.

**Fix.** A log that the export cut is in use, and the file keeps one more record of it.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "moves after the range". It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Nothing.
