# The true hash of a late log was called a wrong call

**Found by** a model tester of the debugger.

**Cause.** A log counted as late only if a value proved it.

**Fix.** A hash that isn't found is refused if the log lacks an origin's first events, unless they descend from its own records. A first try without that exception took a plain skip for a late start.

**Test.** `TestTheHashOfALogThatMayHaveBegunLateIsNoWrongCall`, seen to fail without the fix.

**Cost.** A mistyped hash exits 3 on such a log.
