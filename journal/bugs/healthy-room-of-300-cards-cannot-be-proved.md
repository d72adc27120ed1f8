# A healthy room of 300 cards ends in exit 2

Status: fixed, with a residue

**Found by.** A model tester of the verdicts.

**How it showed.** With keys that depend on the state, a stretch of over 256 keys gave "the split could not be proved again".

**Cause.** Past 256 keys a replay got only the event's own, and the others read as absent.

**Fix.** The narrow replay is a first try. If it leaves a difference unexplained, the stretch is replayed on all its keys.

**Test.** `TestAHealthyRoomAgreesHoweverManyKeysItsStretchHas` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** A stretch that is widened costs its events times its keys.

**What failed on the way.** Widening at every fault took 17 s on 5,000 tied keys, against 0.2 s. It now happens only where the events' keys vary. So the narrow replay can still change `healed` or `witnessed` in a stretch of over 256 keys. The campaign lowers that limit, and shows it in `a_cascade_that_stops_short` with seed 20124 and `two_errors_cancel` with seed 20020: both pass with no limit. `TestOpenBugTheNarrowReplayChangesNoAnswer` in `internal/lab/truth` has them.
