# `diff` and `state --at` failed on a cut that straddled a restart

**Found by.** A model tester who checked a record of clients' requests under faults.

**How it showed.** They exited 2 on a healthy room.

**Cause.** They looked for one life that passed around the cut.

**Fix.** They construct the state along the lineage.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "a cut across a move". It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Nothing.
