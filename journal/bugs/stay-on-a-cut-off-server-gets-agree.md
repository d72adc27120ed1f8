# Stay on a cut off server gets agree

**Found by** a model tester of the documented limits.

**How it showed.** A room got `agree` over a split from a stay on a server that was cut off.

**Cause.** A restore from any recorded snapshot was taken as no hint of a missing run.

**Fix.** Any pause since which a recorder has been silent refuses `agree`. It refuses a split if the log missed events in it and lacks the split's ancestors.

**Test.** `TestAStayOnASilentRecorderThatAResyncEndsGetsNoAgreement`, which fails without the fix. The tester's script passes.

**Cost.** Rooms that were reloaded during a silence get no `agree` until it ends. See [the rule](../missing-runs.md).
