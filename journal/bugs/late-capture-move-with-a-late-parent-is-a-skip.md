# A late capture calls a move's late parent a skip

Status: fixed

**Found by.** A model tester of the verdict's fixes.

**How it showed.** The logs began in a running room. A replica moved with no `from` while a parent was late, and applied it under its new name. The old name was named for `skipped`.

**Cause.** A log that began late has no state hash until its first check, so the restore fits no log and begins a lineage of its own. The search for a replica's heirs looks only at restores that have a source.

**Fix.** A premise of [the gate](../the-gate.md): a skip among a late log's first records is refused as `earlier`. A later one is `undecided` if a restore that may be the move applies the event.

**Test.** `TestAMoveWithALateParentIsNoSkipInALateCapture` in `internal/debug/verdict`.

**Cost.** Real skips in a late log's first 10 seconds are refused.
