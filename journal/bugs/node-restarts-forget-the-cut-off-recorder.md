# A rolling restart made the nodes forget a recorder that was cut off

Status: fixed, with a residue

**Found by:** a model tester of this round's fixes to the logs

**How it showed:** A refusal over a cut-off server's split turned into `agree` once the last node had restarted.

**Cause:** The [roll](agree-over-unheard-move.md) was only in each node's memory.

**Fix:** A node that starts copies each peer's roll before it counts that peer as heard, with who is excused and how long each has been idle. It also stores the sessions that have been unheard for 10 seconds, for a stop of all nodes.

**Test:** `TestTheRollOutlastsARestartOfEachNode`, `TestARecorderThatWasLongUnheardOutlastsAStopOfAllNodes` and `TestARestartBringsBackNoRecorderThatHasLeft` in `internal/capture/node`.

**Cost:** One call to each peer at a start.

**What failed on the way:** Keeping the whole roll on disk was rejected on paper: a kill just after a recorder's leave would bring that back on every node, and refuse sound rooms.

**Residue:** If all nodes stop at once within about 10 seconds of a recorder's being cut off, they forget that recorder, and `bisect` can agree over a replica that has moved to it. It is shown by `TestOpenBugTheRollIsLostIfAllNodesStopAtOnce` in `internal/capture/node`.
