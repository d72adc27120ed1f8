# A restart of a late log passes for a healing

Status: open

**Found by.** A long run of the project's own `TestLateCaptures`.

**How it showed.** A replica with no opening restore applied an event twice, and later restarted from a snapshot with no `from`. The `duplicate` was named, but as healed, though no record gave its key again.

**Cause.** Such a log has no known state hash, so the restore isn't tied to it. The wrong lineage then counts as abandoned, and the new one begins blind.

**Fix.** None yet. The records are also those of a resync from a sound replica that wasn't captured, in which it has healed. `from` settles it.

**Test.** `TestOpenBugARestartOfALateLogHealsNothing` in `internal/lab/truth`.

**Cost.** None.

**What failed on the way.** No change was tried.
