# `cat` and `replay` answered for another replica's unflushed position

**Found by.** A model tester who checked a record of clients' requests under faults.

**How it showed.** They printed the range of an earlier position, and exited 0.

**Cause.** The bound was moved back to its log's end.

**Fix.** A bound that can't be read is a refusal for every reader.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "a silent log". It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Nothing.
