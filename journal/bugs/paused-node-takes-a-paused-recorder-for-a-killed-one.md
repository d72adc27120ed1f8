# A node that resumed from a pause took a silent recorder for a killed one

Status: fixed

**Found by** a model tester of the fixes to nodes and logs. 9d1693f agrees here too.

**How it showed.** A recorder gave up its connection to a paused node, and was then paused itself. A closed room was loaded there and split. Once the node resumed, `bisect` agreed.

**Cause.** The node read an old call and the close at the same moment, and dated the call by when it read it. That looked like a kill, and one node's word was enough.

**Fix.** A call is dated by the token that it echoes, or by its connection's handshake. A recorder gives up a connection only after 7 s of silence, so a close within 6 s of that date is not of that kind, however many nodes were paused. And [no node concludes a kill alone](one-reset-connection-makes-a-silent-recorder-pass-for-killed.md).

**Test.** `TestAStaleCallAndItsCloseAreNoKill` and `TestOnlyAFreshTokenShowsThatARecorderWasCalling` in `internal/capture/node`.

**Cost.** A recorder that is killed while its echoes are over 6 s apart, as in an overload of thousands of recorders, counts as cut off.
