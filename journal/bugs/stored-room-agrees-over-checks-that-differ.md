# A stored room agreed over checks that differ

**Found by** a model tester of [the fix that caused it](healthy-stored-room-is-refused-over-its-check.md).

**How it showed.** Two replicas began from one stored state with no restore, and a cold key drifted on one. Both checked with events in flight, and the room agreed.

**Cause.** Each log's first check was excused by itself.

**Fix.** It is excused only if it fits the other lineages' hashes, once the keys that their events touched are taken out. That works for checks with a hash alone too. The room is refused as `undecided`.

**Test.** `TestNoAgreementOverFirstChecksThatShowTwoStoredStates`, which failed before. The tester's script passes.

**Cost.** Each other lineage is read once from its root, in a room whose first check has not been matched yet.
