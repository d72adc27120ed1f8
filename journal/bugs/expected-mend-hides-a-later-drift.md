# The expectation for a mend hid a real drift that followed it

**Found by** a model tester of the steps for mending a room.

**How it showed.** After the labelled load, and before the next event, one replica drifted. A check showed that, and nothing was posted.

**Cause.** A check that names no build was given the last one named before it, which was the load's label.

**Fix.** A drift that no restore shows goes by the build that events and checks name. The label counts only if the drift may lie in the load itself, which then gave only a hash.

**Test.** `TestAnExpectedMendHidesNoLaterDrift`.

**Cost.** A real build's expected drift after its load pages if no event or check has named that build yet.
