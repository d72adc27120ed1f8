# A recorder that was killed before it had reached most nodes got every closed room refused

Status: fixed

**Found by** `tools/faultcheck/namespaces.sh`, which ended on about 40 needless refusals in every run.

**How it showed.** With a trace of each node's testimony: a `record` lived for 0.2 s, saved its lines on two nodes of four and was killed. One other node was down. The fourth had moved, and the recorder's file had its old address. Five of 37 such kills counted as cuts for good.

**Cause.** [A kill needed most nodes' word](one-reset-connection-makes-a-silent-recorder-pass-for-killed.md), but a recorder needs only two to save.

**Fix.** For a recorder that ends within 10 s of its first call, only the nodes that met it count, and they must be two or more. One open or silent connection still rules a kill out. Nothing changes on three nodes or fewer.

**Test.** `TestAKillIsKnownThoughItsRecorderHadYetToReachMostNodes`, and for the false `agree` that must not come back `TestFewClosedConnectionsAreNoKillOfOneThatHasLivedLongerOrHasOthers`, in `internal/capture/node`.

**Cost.** If a proxy closes both of such a recorder's only two connections at once, that passes for a kill, [as it does with all of any recorder's](agree-when-no-replica-is-behind-after-a-move-to-a-cut-off-server.md).

**What failed on the way.** A recorder was made to vouch to a node as soon as it sends it anything. That changed nothing: it opens no log before two nodes have answered a vouch.
