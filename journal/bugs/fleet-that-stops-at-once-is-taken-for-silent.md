# A busy fleet that stopped at once was taken for silent

Status: fixed

**Found by** a model tester of stress.

**How it showed.** With a node down, 1,000 recorders closed at once and each `Close` returned nil. Just after, 37 of 40 rooms were refused for silent recorders.

**Cause.** A recorder's last call tells the nodes that it leaves. It had half a second, passed over slow nodes, and dropped its errors. Busy nodes read it too late, or never.

**Fix.** A recorder that is in touch with the cluster tells every node, and waits up to 10 s until each room has one that has heard. If none has, it warns. One that has long heard no node still stops after half a second.

**Test.** `TestARecorderWaitsForBusyNodesToHearItLeave`, which fails with the old half second. The run with 1,000 recorders wasn't repeated.
