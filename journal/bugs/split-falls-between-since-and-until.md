# A split that straddled a bound was in neither half

**Found by.** A model tester who followed leads on the answers.

**How it showed.** `--until` agreed, and `--since` refused as `earlier`.

**Cause.** `--until` needs both sides' records, and `--since` went by the wrong side's alone.

**Fix.** A split precedes `--since` only if all that shows it does.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "a split across a time" and "a skip across a position". It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Nothing.
