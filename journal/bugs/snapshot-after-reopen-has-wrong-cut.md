# `Log.Snapshot` soon after a log was opened again gave a wrong cut

**Found by:** a model tester of the clients

**How it showed:** A healthy replica that loaded the snapshot was named for skipping events.

**Cause:** Until the nodes had answered the opening, the log passed for new.

**Fix:** Until then a cut with holes is `ErrNoCut`. Any other is marked in the spool, and if the log turns out to have earlier records its check becomes a gap and `OnError` is told, so no verdict rests on it.

**Test:** `TestASnapshotOfAReopenedLogNeverHasAWrongCut` in `recorder`.

**Cost:** In that last case the host has already been given a provenance, and its room is refused. A `Restore` at each opening avoids it.

**What failed on the way:** Refusing every snapshot until the answer was dropped: the program in docs/integration.md takes one of a new log at once, and would stop.
