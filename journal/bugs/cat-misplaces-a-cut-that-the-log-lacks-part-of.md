# `cat` and `replay` printed events from outside the bound

**Found by.** A model tester who followed leads on the answers.

**How it showed.** They did so if a replica had skipped an event or was behind.

**Cause.** They wanted the log to hold all of the cut, and otherwise took its end.

**Fix.** They use the verdict's range.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "a cut that a log lacks part of". It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Nothing.
