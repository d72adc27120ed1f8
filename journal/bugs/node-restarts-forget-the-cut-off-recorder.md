# A restart made the nodes forget a recorder that was cut off

Status: fixed

**Found by:** a model tester of this round's fixes to the logs

**How it showed:** A refusal over a cut-off server's split turned into `agree` once the last node had restarted. After a first fix it still did if all nodes stopped at once within 10 seconds of the cut.

**Cause:** The [roll](agree-over-unheard-move.md) was only in each node's memory, and then only the long unheard were stored. After a restart any recorder on the same spool folder also passed for a later one, which had sent the silent one's spool.

**Fix:** A node writes the whole roll to `data/roll` whenever it changes, and takes its peers' rolls when it starts. Recorders say when they began.

A stored roll can also bring back a recorder that has left, and refuse sound rooms. So a leave is answered only once it is stored, a node asks its peers about the absent every 5 s, and an excuse is kept until all nodes have been in touch for ten minutes. A node that finds its disk old drops its own file's word. Each entry counts how often it was excused and came back, so an old excuse doesn't outweigh a return.

**Test:** In `internal/capture/node`: `TestTheRollOutlastsAKillOfAllNodesJustAfterTheCut`, `TestTheRollOutlastsARestartOfEachNode`, `TestAnOlderNeighbourDoesNotAnswerForARecorderOnceTheNodesHaveRestarted`, `TestANodeThatWasAwayBringsBackNoRecorderThatHasLeft` and `TestARecorderThatIsBackIsWaitedForThoughANodeKnowsOnlyItsExcuse`.

**Cost:** A small file is written and synced on each node when a recorder starts or stops, and stopping waits for that, for half a second at most. A recorder that closes while no node can hear it is waited for until the next starts on its folder, or `seal`.

**What failed on the way:** Nothing.
