# One dropped connection makes a silent recorder pass for killed

Status: open

**Found by** a model tester of the fixes to nodes and logs. 9d1693f agrees here too.

**How it showed.** A closed room was loaded on a paused recorder, and split. A proxy before one node dropped its connections, and `bisect` agreed.

**Cause.** That node takes the end of its connection for a kill. One node's word that a recorder has [hung up](agree-when-no-replica-is-behind-after-a-move-to-a-cut-off-server.md) is enough if it is the newest, and its peers take it over. Only rooms in which no closed replica lacks events are affected.

**Fix.** None was tried, for lack of time. A kill closes the connections to all nodes at once, so a node whose own connection has timed out since could overrule the others. That needs a third state in an entry of the roll, and must not let a node that was itself cut off during a real kill refuse every closed room.

**Expected to fail.** `TestOpenBugOneClosedConnectionPassesForAKill` in `internal/capture/node`.
