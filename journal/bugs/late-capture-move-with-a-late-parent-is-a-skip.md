# A late capture calls a move's late parent a skip

Status: open

**Found by.** A model tester of the verdict's fixes.

**How it showed.** The logs began in a running room. A replica moved with no `from` while a parent was late, and applied it under its new name. The old name was named for `skipped`.

**Cause.** A log that began late has no state hash until its first check, so the restore fits no log and begins a lineage of its own. The search for a replica's heirs looks only at restores that have a source.

**Fix.** None, for lack of time. To let the cut alone fit in `couldLoad` was tried, and isn't enough: the search, and its count of heirs against the logs that ended, must take in restores with no source too. `from` decides it.

**Test.** `TestOpenBugAMoveWithALateParentIsNoSkipInALateCapture` in `internal/debug/verdict`.

**Cost.** None.
