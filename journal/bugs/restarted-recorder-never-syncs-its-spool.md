# A recorder that restarted in an outage never synced its spool

**Found by** a model tester of the recorders' fixes. A power cut wiped a run of 12 s, and its room agreed.

**Cause.** The pump waits for the nodes before it adopts a dead spool, and the sync went through the pump.

**Fix.** Until the nodes have answered, the sync doesn't ask the pump.

**Test.** `TestARecorderThatWaitsToAdoptASpoolSyncsItsOwn`.

**Cost.** None.
