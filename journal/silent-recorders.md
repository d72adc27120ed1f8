# Seeing a recorder that isn't there

A frozen recorder showed in the lag for eight seconds, until its connection timed out. Then every gauge read 0 and `status` said whole, while its rooms refused.
The gauges went by connections, and what is wrong is a fact of the logs: someone has left them open, and isn't heard.

| Option | Why not, or why |
| --- | --- |
| Keep counting a session after its connection has gone | Nodes can't tell a clean exit from a death without its logs, and a restart forgets it. |
| `status` takes a head of every room | Exact, but it costs a poll for each room ever captured, and gives no metric. |
| The sweeper reports it | It visits only rooms that change, and may not be running. |
| **Each home keeps, for each session, the rooms that it holds open** | One scan after a start or a new map, then only rooms whose claims change. A healthy second costs one look-up for each recorder. |

These were weighed on paper. A node's own ears aren't enough: a recorder that is cut off from one node is well, and must not page. So a node asks its peers about the sessions that it doesn't hear, and only then.

The first version had peers report only vouches that they had received themselves. The test's rolling restart then reset a two-minute silence to nothing, which would have hidden a dead server from `seal --silent-for` after every upgrade.
Now nodes pass on what they have been told too, dated from when they asked, so that a vouch can't grow younger by being passed around. Only a stop of all of a room's homes at once restarts the count.

`status` still exits 0. Scripts use `status --wait` between restarts, and a dead application server must not stop an upgrade of the nodes.
