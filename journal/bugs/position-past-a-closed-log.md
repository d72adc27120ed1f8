# A position past a closed log's end had three exit codes

**Found by.** A model that read the code for the causes of the other bugs of ranges.

**How it showed.** `bisect` and `export` exited 3, `cat` 0 and `state` 2.

**Cause.** Each checked it by itself.

**Fix.** All refuse it as `unflushed`, since a later run may continue the log.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "a position past a closed log". It failed without the fix. The bug had no script.

**Cost.** None known.

**What failed on the way.** Nothing.
