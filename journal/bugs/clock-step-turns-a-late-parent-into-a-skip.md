# A step of the clock turned a late parent into a skip

**Found by** a model tester of answers.

**How it showed.** A parent was 3 s late, and the replica's clock stepped 15 s forward meanwhile. `bisect` named a skip at once.

**Cause.** A hole's age was the difference of two of the writer's times.

**Fix.** Nodes keep no time of arrival for each record, so the writer's times still count, but without their longest pause. One step can then never age a hole. A sweeper's word counts as before.

**Test.** `TestAClockThatStepsForwardLeavesAParentItsGrace`. It fails without the change. The tester's script passes. Two older tests aged their holes by just such a step, and now log an event each second. The change first had an export refused over an event that a snapshot had since brought, which `TestASealLeavesATraceOfTheRunsThatNoNodeHeard` caught.

**Cost and what is left.** A skip in a nearly idle room that no sweeper has seen may wait 10 s. Two large steps within one grace would still age a hole. [Exports](export-of-a-quiet-room-refuses-an-old-skip.md) and [seals](clock-step-before-a-seal-names-a-skip.md) were mended later.
