# Recorders that shared a folder had a log's runs swapped

**Found by** a model tester of the recorders' fixes. A lasting split read as healed. A recorder that restarted in an outage also put its own run after a dead neighbour's later one.

**Cause.** All spools stood in one line, in the order of their files, and each run was dated after the one before it.

**Fix.** A spool with a run that is known to be out of that order gets a lane of its own, and the nodes place its runs by their openings.

**Test.** `TestRunsOfRecordersThatShareAFolderKeepTheOrderOfTheirOpenings`.

**Cost.** Recorders that never reached a node, and whose machine has rebooted since, still go by their files' order.
