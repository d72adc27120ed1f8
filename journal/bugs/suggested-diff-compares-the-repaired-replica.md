# The suggested `diff` compared a replica that had been repaired

**Found by.** A model tester who followed leads on the answers.

**How it showed.** It said "no key differs" while a copy was still wrong.

**Cause.** It named the pair that had shown the split.

**Fix.** It names two replicas in use that the split still has apart.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "a wrong state that lives on in a copy". It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Nothing.
