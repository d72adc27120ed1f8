# A crashed server's recorder has no name

**Found by** a model tester who followed the manual.

**How it showed.** `status` and `seal` showed `-` for a `record` whose writer had died.

**Cause.** Names came only from the recorders that are waited for, and that one had taken leave.

**Fix.** Names come from the whole roll, which keeps a recorder while it has silent logs.

**Test.** `TestARecorderThatLeftItsLogsOpenKeepsItsName`. It failed without the fix, and the tester's script passes.

**Cost.** None.
