# A viewer passed for a replica's heir

**Found by** a model tester of [the fix that caused it](viewers-clock-hides-a-missing-run.md).

**How it showed.** A viewer joined after the last edit before a moved to a cut-off server. The room agreed, though peers held 24 later events of a's.

**Cause.** Any log with no origin of its own that had loaded all of a's events was taken for a's successor.

**Fix.** Not one whose `from` names another replica, nor one with no `from` that the nodes saw open before a's writer left.

**Test.** `TestAViewerOfAPeersSnapshotHidesNoMissingRun`. The tester's script passes, also with its `from` left out. Only that script tries the nodes' clocks.

**Cost.** A replica that moves by a peer's snapshot, and keeps the origin of its old name, is refused [unless a list has it in that one's place](handover-refuses-the-room-for-good.md).
