# The loader of a whole state was blamed because its snapshot was sorted

**Found by** a model tester of the debugger.

**Cause.** Only keyed replays were tried with their fields in other orders.

**Fix.** So is a command's replay of a whole state that differs from its record. It is unknown if the hash changes.

**Test.** `TestASortedSnapshotConvictsNoRecordOfAReducerThatGoesByOrder`, seen to fail without the fix.

**Cost.** A save and up to four loads for each such record. A dependence that three other orders don't show is missed.
