# A range in the unflushed window printed nothing, with exit 0

**Found by** a model tester of the debugger.

**Cause.** Only `--until` had a log flushed, or kept its silent tail.

**Fix.** So does a `--since` past what is saved.

**Test.** `TestARangeThatBeginsPastASilentLogIsRefused`, seen to fail without the fix.

**Cost.** The wait for that flush.
