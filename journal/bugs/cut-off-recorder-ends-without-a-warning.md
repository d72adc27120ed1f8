# A recorder that ended while cut off didn't say that it stays silent

**Found by** a model tester of the recorders.

**How it showed.** A `record` with nothing unsaved ended after a long cut. It exited 0 with no word, and closed rooms were refused from then on.

**Cause.** It warned that no node had heard it leave only if one had answered in the last 10 s.

**Fix.** It warns if any node has ever answered it. It still doesn't wait for them, and the silence itself is [a limit](recorder-that-ends-in-an-outage-refuses-every-closed-room.md).

**Test.** `TestARecorderThatEndsWhileCutOffSaysThatItStaysSilent`.
