# A sound snapshot after an event that changed nothing is doubted

**Found by.** The model that fixed the verdicts, in a generated room. The doubt of snapshots was new that day.

**How it showed.** A whole state's plain `misapplied` was refused as `reducer`.

**Cause.** The walk back from a record read one whose replay was known, and then stopped, whether or not it was asked to. If that one had changed nothing, the snapshot seemed to have no event before it.

**Fix.** The walk goes on.

**Test.** `TestASnapshotAfterAnEventThatChangedNothingIsBorneOut` in `internal/lab/truth`. The test fails without the fix.

**Cost.** None measured.
