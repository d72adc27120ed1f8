# A copy is tied to a source with another `own_hash`

**Found by.** A model tester of the core, in 2 of 8,000 random rooms.

**How it showed.** A replica loaded a drifted peer's snapshot, with no `from`. It was taken for a copy of the healthy one, which then counted as out of use, and a lasting drift was called healed.

**Cause.** The choice of a source didn't look at own hashes.

**Fix.** A source whose own hash isn't the restore's comes after the others.

**Test.** `TestASnapshotsOwnHashTellsItsSource` in `internal/debug/verdict`. The test fails without the fix.

**Cost.** One more read for each possible source of such a restore.
