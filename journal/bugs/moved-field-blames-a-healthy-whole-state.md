# A moved field blames a healthy whole state (open)

**Found by.** A model tester of the fixes to regressions.

**How it showed.** With a hash of unsorted JSON, deleting a field and setting it again gets a healthy replica named. eaa506e6 did that too.

**Cause.** `foundSorted` takes an unchanged set of fields as proof of their order. It came with [the fix of a false `agree`](unsorted-hash-hides-a-misapplied-whole-state.md), which was worse.

**Fix.** None was tried.

**Test.** `open_moved_fields_test.go` in package verdict, which is expected to fail.

**Cost.** None.
