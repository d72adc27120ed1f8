# With two hashes, `--until` was ignored

**Found by.** A model tester who followed leads on the answers.

**How it showed.** A culprit from after it was named.

**Cause.** The range ends at the hashes, and nothing said so.

**Fix.** It is a wrong call.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "two hashes and --until". It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Nothing.
