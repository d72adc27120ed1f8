# A slow clock listed a prompt replica as behind

**Found by** a model tester of questions and alerts (A41).

**How it showed.** A replica was three minutes behind after a second.

**Cause.** The age came from the record's time.

**Fix.** It comes from the sweeper's first sight, or from the last owner's report.

**Test.** `TestASlowClockListsNoReplicaAsBehind`. Two tests of takeovers had backdated a record to skip the two minutes, and now wait them out.

**Cost.** A takeover within those two minutes begins them again.
