# `bisect` agreed after a replica had moved to a server that was cut off

Status: open

**Found by** a model tester that checked clients' histories.

**How it showed.** A replica closed its log, went on at a server that was cut off, and misapplied an event. Twelve seconds later `bisect` agreed, with that replica as only behind.

**Cause.** No node knew of the new run, so the log read as closed.

**Fix.** Nodes do know which recorders have gone silent. Before `agree` over a closed log whose replica is in use and lacks events, the debugger has every known recorder vouch, and refuses as `unflushed` if one doesn't. A recorder takes leave when it stops, and answers for its dead predecessors once it has sent their spools.

**What is left.** A server that no node remembers: it was cut off before its first call, or all nodes went down at once within 10 seconds of the cut, or it has no open log and has been gone for ten minutes. In the first case the nodes hold the same bytes as if it had never run, and there `agree` is right ([a run that no node knows](../runs-without-fences.md#a-run-that-no-node-knows)). The find's script cuts its server off as it starts, and so still shows the bug. With a second's pause before the cut it passes.

**Test.** `TestAReplicaMayHaveMovedToARecorderThatIsCutOff` and `TestARecorderThatHasNothingMoreToBringIsNotWaitedFor` in `internal/capture/node`.

**Cost.** Such a query has the whole fleet vouch once, and waits up to 10 s for a recorder that is connected. After a kill with no successor on its spool folder, those rooms are refused until its logs are sealed, or for ten minutes if it had none open. Stopping a recorder waits up to half a second for a node that hangs.

**Expected to fail.** `TestOpenBugAMoveToAServerThatNoNodeHasHeard` in `internal/capture/node`.
