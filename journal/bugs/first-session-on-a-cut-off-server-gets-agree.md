# A first session on a cut-off server gets `agree`

**Found by** a model tester who read the fix for missing runs.

**How it showed.** A room that had split on a silent server agreed once it was loaded elsewhere.

**Cause.** A room's first known snapshots were only listed as unheard.

**Fix.** One that holds events refuses `agree` during a silence.

**Test.** `TestARoomsFirstSessionMayHaveRunOnASilentRecorder`. It failed without the fix, and the tester's script passes.

**Cost.** A stored room that is first recorded during a silence gets no `agree` until that ends.
