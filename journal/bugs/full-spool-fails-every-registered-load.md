# A full spool fails every registered load (open)

**Found by** a model tester of the packages (Z12).

**How it shows.** In a long outage of the nodes, `record`'s spool fills. It then answers no `open` line, though the registry is well, and a Node server can load no room.

**Cause.** `open` lines share one pipe with records, and `record` reads no further while a record waits for room.

**Weighed, and not built.** Leaving gaps in place of waiting would lose the records that a host now holds back. Reading ahead needs as much memory as the host's queue. The fix is a second channel for `open` lines, in `record` and in the package.

**Test.** `TestOpenBugAFullSpoolHoldsUpNoLoad`, expected to fail.

**What that channel must get right,** by reading. A row would be written for a run whose `open` line is still behind others, so `record` must later give that run the row's tag and epoch. The nodes open a run that has a row, so one whose line never comes stays open for good. And a successor removes the rows of a spool that it has sent, though that run was never in it. It wasn't built.
