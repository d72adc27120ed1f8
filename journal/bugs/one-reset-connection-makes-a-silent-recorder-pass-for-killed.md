# One dropped connection made a silent recorder pass for killed

Status: fixed

**Found by** a model tester of the fixes to nodes and logs. 9d1693f agrees here too.

**How it showed.** A closed room was loaded on a paused recorder, and split. A proxy before one node dropped its connections, and `bisect` agreed.

**Cause.** That node took the end of its connection for a kill. One node's word that a recorder has [hung up](agree-when-no-replica-is-behind-after-a-move-to-a-cut-off-server.md) was enough if it was the newest, and its peers took it over.

**Fix.** No node concludes that alone. One that sees a close asks all the others what they saw themselves, for up to 6 s. The recorder has hung up if most nodes saw it close since any last met it, and none that met it as lately has an open or silent connection. Only that conclusion is stored and passed on, so the roll's format is the same.

**Test.** `TestSomeClosedConnectionsAreNoKill`, `TestConnectionsThatCloseOneByOneAreNoKill`, `TestTheCloseOfARecordersLastConnectionIsNoKill` and `TestAKillIsKnownThoughOneNodeIsCutOff` in `internal/capture/node`.

**Cost.** A new call between nodes. A kill now counts as a cut if half the nodes or more miss it, if all nodes die within some 0.1 s of it, or if a node that its peers can reach lost the recorder in the seconds before it. Closed rooms are then refused until the next recorder starts on its spool folder, or `seal --silent-for` has run.

**What failed on the way.** On paper: a third state in each entry, by which a node whose connection has timed out overrules the others. That node forgets it at its restart, and a node that was cut off during a real kill would overrule them too.

`TestANodeThatMissedAKillLearnsOfItBeforeTheOthersRestart` had one node of three see the kill, and expected `agree`. That past looks just like a reset of a recorder's last connection, so the test now has two nodes see it, and lose their disks in turn.
