# A late tail moved a page's hash to another state

**Found by.** A model tester who followed leads on the answers.

**How it showed.** `bisect --hash` agreed on two states that had diverged.

**Cause.** The hashes' positions were found under one head, and judged under a later one.

**Fix.** After the verdict, each position must still hold the record that was found there. Otherwise both steps are done again.

**Test.** `internal/cli/overtaken_test.go`, `TestALateTailMovesAPagesState`. It failed without the fix, and the find's script now passes.

**Cost.** One more head for each such query.

**What failed on the way.** Nothing.
