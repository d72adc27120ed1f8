# A node that resumes from a pause takes a silent recorder for a killed one

Status: open

**Found by** a model tester of the fixes to nodes and logs. 9d1693f agrees here too.

**How it showed.** A recorder gave up its connection to a paused node, and was then paused itself. A closed room was loaded there and split. Once the node resumed, `bisect` agreed.

**Cause.** The node reads an old call and the close at the same moment, which looks like a kill. One node's word that a recorder has [hung up](agree-when-no-replica-is-behind-after-a-move-to-a-cut-off-server.md) is enough if it is the newest, and its peers take it over. Only rooms in which no closed replica lacks events are affected.

**Fix.** None was tried, for lack of time. A kill closes the connections to all nodes at once, so a node whose own connection has timed out since could overrule the others. That needs a third state in an entry of the roll, and must not let a node that was itself cut off during a real kill refuse every closed room.

**Expected to fail.** `TestOpenBugAStaleCallAndItsClosePassForAKill` in `internal/capture/node`.
