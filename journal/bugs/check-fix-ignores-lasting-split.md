# `--check-fix` passed the faulty reducer if an older split had healed

**Found by.** A model tester of the on-call engineer's commands.

**How it showed.** It said "the fix works" with the lasting split unmended.

**Cause.** Only the culprit was tried.

**Fix.** Both are tried, and the worse result stands. A case keeps the lasting split's expected values.

**Test.** `internal/cli/fix_test.go`, `TestAFixMustMendEverySplitOfACase`. It failed without the fix, and the find's script now passes.

**Cost.** An older case whose lasting split is `misapplied` exits 2, and must be written again.

**What failed on the way.** Nothing.
