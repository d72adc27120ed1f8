# A split that lives on in a late log's snapshot is called healed

Status: fixed

**Found by.** The project's own `TestLateCaptures`, once its judge checked `healed` there.

**How it showed.** The culprit was given as healed, with a later split as `lasting`, though its key was never equal again.

**Cause.** A split counted as carried on by a snapshot of unknown source only if that snapshot's difference was a finding of its own. It is none if a later split on the key answers for it, or while one side lacks events that the other has lost. And a fault that only a loader's drift showed counted as healed once any one of its keys had.

**Fix.** Such a split lasts if the snapshot is newer than its event and the key still differs, whatever the cause (`verdict/unsourced.go`). Each key of a loader's drift heals by itself.

**Test.** `TestASplitThatALateSnapshotCarriesOnHasNotHealed` in `internal/lab/truth`.

**Cost.** A split that a resync with no `from` ended is given as not healed, if a later one has the same key apart.

**What failed on the way.** Nothing.
