# Changing the cluster map

The map is a hint for finding data, with one exception: a node drops a copy on receipts "under the same map", so a version number must name one map.

| Option | Why not, or why |
| --- | --- |
| Gossip with failure detection (memberlist) | It solves a problem that we avoid: nothing moves when a node is down, since a week of data takes hours to copy. It would add a second port and a second kind of key. |
| Raft among the nodes | A leader, a log, snapshots and its own reconfiguration, all running all the time, for a value that changes a few times a year. |
| The admin signs version + 1; ties are broken by hash | Both maps are in force until they meet, and one admin's change vanishes after being reported done. |
| **One round of Paxos, then sign** | The admin proposes, and the old map's nodes store one small vote each. About 250 lines, and idle between changes. |

These were weighed on paper; only the last was built. Signing comes after choosing, so a signed map is unique and can be taken from anyone.
That makes spreading trivial: each end of a connection sends its map first, and again when it changes. There is no call for it, and no message arrives before its sender's map.

Edits are idempotent functions of the map, because an admin can't always tell whether a rival completed its proposal for it. The test has four admins make five changes each at once, with a node down, and wants exactly 20 new versions.

**Moves are made one at a time.** A record is saved on two of a room's first few nodes, and readers count on that. Several quick additions could push both out.
So a change that moves rooms waits until every node has settled under the last map. At first it also waited until no node held a stray room.
That made removing a node just after adding one take 22 s with a dozen rooms, and in a large cluster it might never end, since recorders spill past any slow home. Only draining nodes now have to be empty.

**Credentials never expire.** An expiry makes capture depend on clocks and on a renewal that somebody forgets. The map carries a list of revoked credentials instead.
The first version just hung up on one, and its user saw "connection reset by peer". The node now sends the map that revokes it, which also tells a removed node that comes back to stop.

**The cost:** a cluster of two can't be changed with one node down.
