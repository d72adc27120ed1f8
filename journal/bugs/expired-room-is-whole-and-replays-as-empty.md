# A wholly expired room was "whole", and replayed as empty

**Found by** a model tester of the debugger.

**Cause.** Expired positions were never missing.

**Fix.** `rooms`, `cat`, `replay` and `history` ask `scope.AllExpired`.

**Test.** `TestALogThatHasWhollyExpiredIsNotListedAsEmpty`, `TestARoomThatHasWhollyExpiredIsNotWhole`, seen to fail without the fix.

**Cost.** None.
