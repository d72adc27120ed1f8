# A throw convicted a record of a whole state

**Found by** a model tester, by reading.

**Cause.** Only keyed replays looked at `threw`.

**Fix.** A replay that threw, and doesn't give the recorded hash, is unknown.

**Test.** `TestAThrowConvictsNoRecordOfAWholeState`, seen to fail without the fix.
