# `bisect` agreed after a replica had moved to a server that was cut off

Status: fixed; the residue is open (B24)

**Found by** a model tester that checked clients' histories.

**How it showed.** A replica closed its log, went on at a server that was cut off, and misapplied an event. Twelve seconds later `bisect` agreed, with that replica as only behind.

**Cause.** No node knew of the new run, so the log read as closed.

**Fix.** Before `agree` over a closed log whose replica is in use and lacks events:

- The debugger has every recorder on the nodes' roll vouch, and refuses as `unflushed` if one doesn't. A recorder stays on the roll until it is excused. It used to be forgotten after ten minutes with no open log, which turned the refusal into `agree`. The refusal names the `seal --silent-for` that ends it.
- If a running peer lists the replica as a member, it is refused even if all answer. By that peer's word the replica runs, and no recorder that the nodes know has it. This is the find's own case, whose server is cut off before its first call.

Two mistakes in who answers for whom were found on the way. A recorder that started on the same spool folder excused a neighbour that was alive and cut off. And one that sent a dead recorder's spool under another host name or path, as a new pod on the old volume does, excused nobody. A vouch now names the spools that its recorder found and sent.

**Test.** In `internal/capture/node`: `TestAReplicaMayHaveMovedToARecorderThatIsCutOff`, `TestAMemberThatHasNoRecorderMayBeOnAServerThatNoNodeHasHeard`, `TestARecorderThatHasNothingMoreToBringIsNotWaitedFor` and `TestANeighbourOnItsSpoolFolderDoesNotAnswerForARecorderThatItFoundAlive`.

**Cost.** Such a query has the whole fleet vouch once, and waits up to 10 s for a recorder that is connected. After a kill with no successor on its spool, those rooms are refused until `seal`, also if it had no log open. A room whose running replicas still list one that has unloaded it gets no `agree` until their lists drop it, or the query leaves it out. Splits are named in both cases.

**What failed on the way.** At first a log that an export had cut short passed for a running one, and the file refused where its source agreed. It now says which were running (`TestAnExportMissesAMemberJustIfItsSourceDoes`). Two ways to narrow the refusal after a kill were rejected on paper. A closed connection doesn't show a death, since a proxy that fails closes it too. And a log whose name is never used again, as in Yjs, is in doubt all the same: the next load may be on the silent server, and go on from it.

**Residue.** A server that has never reached a node, where no running peer lists the replica. No fix is possible: `TestNoNodeCanTellAServerThatItNeverHeardFromNone` plays one past with that server and one without. The nodes have the same rolls, claims and records in both, and the right answers are `misapplied` and `agree`. To refuse both is to refuse for good every room that a replica has left. A recorder could wait for a node before it starts, but then a cut in capture would stop the product.

**Recording more.** Four ways were built.

| What is recorded | What it ends | Why that isn't all |
| --- | --- | --- |
| [The registry, on the roll](unread-registry-is-taken-for-empty.md) | Every such server with a registry | It takes a database. |
| [A newcomer, on a second node](server-that-one-node-knows-is-passed-over.md) | One that has reached any node | This one has reached none. |
| Each opening, on two nodes, before the load | All of it: `TestLoadsThatWaitForTheNodesLeaveNoUnheardRun`, with a registry that takes no row | Every load fails while the nodes are out of reach, so it isn't the default. |
| One record, on two nodes, before the server's first load | All of it, at no cost to later loads: `TestAServerThatWaitsForTheNodesOnceLeavesNoUnheardRun` | No server can start while the nodes are out of reach, and `Open` promises never to wait. A host can do it today, by a `Flush`. |

No other fact can do it. A reader has only what reaches a node, and this server sends nothing that does: not by a peer, a snapshot or a database, since each of those is a trace that counts already. So the two pasts differ to a reader only if the server's load waits for some write of its own, as in the rows above. A list of servers that is made beforehand would have to be written by whoever starts them, which is such a wait too.

With no registry, nothing that such a server writes crosses the cut. `TestOpenBugAServerThatNoNodeHasHeardGetsNoAgreement` is expected to fail.

**[Rule](../unheard-runs.md).** An answer covers the logs that it names, to the ends that it names. That is true of this `agree` in both pasts.
