# `--check-fix` rejects the fix of a repeat after a move

Status: fixed

**Found by.** A model tester of clients' histories.

**How it showed.** No reducer passed for a `duplicate` whose first application lay in the snapshot's source. The report said "at position 0".

**Cause.** The trial needed both records on the culprit's own log.

**Fix.** Without the first, the event must have an effect on another replica's record of it, or on absent keys. The text says where the replica had it from.

**Test.** `TestAFixOfARepeatIsTriedThoughASnapshotHeldTheEvent` in `internal/debug/casefile`, and `TestBounds`, "a repeat of what a snapshot held".

**Cost.** None known.
