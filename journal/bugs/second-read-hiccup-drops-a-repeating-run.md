# A second spell of read errors drops a repeating run

**Found by.** A model tester of the fixes to nodes.

**How it showed.** Reads failed for 5 s twice in a minute. The second time, recorders were told of a gap, and dropped their new records.

**Cause.** A log's first wait was remembered for five minutes, also once its comparison had succeeded.

**Fix.** Each recorder's connection has its own wait. Ending it at a success wasn't enough, since another node may see that.

**Test.** `TestARepeatWaitsOutEachSpellOfReadErrors`, seen to fail without the fix.

**Again, under one recorder.** Its connection's first wait was remembered for five minutes too. A spell now ends when the recorder hasn't met the damage for 30 s, since one that waits asks again within seconds. `TestOneRecorderWaitsOutEachSpellOfReadErrors` failed before that.
