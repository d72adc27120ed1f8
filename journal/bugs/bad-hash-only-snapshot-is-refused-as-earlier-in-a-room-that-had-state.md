# A bad snapshot is refused as `earlier` in a room that had state

Status: fixed

**Found by.** A model tester of ranges and exports.

**How it showed.** In a room whose logs open with a `restore`, a joiner loaded a snapshot wrongly and gave only its hash, with `from` and a check at the source. The answer was `earlier`, though nothing was missing.

**Cause.** A change that only a hash shows was taken as one that a blind peer might share from before its records, even where both lineages go back to one root.

**Fix.** That doubt holds only between different roots.

**Test.** `TestABadSnapshotIsNamedByItsHashInARoomThatHadState` in `internal/debug/verdict`, which fails without the fix.

**Cost.** None.
