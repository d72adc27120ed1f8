# `diff --key` cleared whole states that differ

**Found by** a model tester of the debugger.

**Cause.** The state's one key wasn't wanted, so the wanted one was absent on both.

**Fix.** `--key` doesn't narrow a whole state, as in `state`.

**Test.** `TestAKeyDoesNotClearWholeStatesThatDiffer`, seen to fail without the fix.

**Cost.** None.
