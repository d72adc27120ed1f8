# A moved field blames a healthy whole state

**Found by.** A model tester of the fixes to regressions.

**How it showed.** With a hash of unsorted JSON, deleting a field and setting it again gets a healthy replica named. eaa506e6 did that too.

**Cause.** `foundSorted` takes an unchanged set of fields as proof of their order. It came with [the fix of a false `agree`](unsorted-hash-hides-a-misapplied-whole-state.md), which was worse.

**Fix.** `foundSorted` is gone. The state goes back to the reducer with its fields as the reducer left them.

**Test.** `TestAWholeStateKeepsTheOrderOfItsFieldsBothWays` and `TestAMovedFieldBlamesNoHealthyReplica`, whose reducer now answers in its own order, as the tester's does.

**Cost.** A whole state's answer is parsed twice. A reducer that sorts its answer and not its hash is a wrong reducer.
