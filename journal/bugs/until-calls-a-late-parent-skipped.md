# With `--until`, a late parent was named as skipped

**Found by.** A model tester of the project's own known limits.

**How it showed.** A healthy replica was blamed for an event that it applied one record later.

**Cause.** Nothing looked past the range's end.

**Fix.** A skip is dropped if that log goes on to apply the event, also after a restart. An export keeps those records.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "a late parent". It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** The check on the replicas' last records then took the late event for one that both had, and failed. It now leaves it out.
