# Two steps of a clock turn a late parent into a skip

**Found by** the model that fixed [a wider bug](clock-step-turns-a-late-parent-into-a-skip.md).

**How it shows.** A parent is 3 s late, and the replica's clock steps 15 s forward twice meanwhile. `bisect` names a skip.

**Cause,** by reading. A hole's age goes by the writer's times, less only their longest pause.

**Fix.** No pause counts for more than a quarter of the grace.

**Test.** `TestAClockThatStepsTwiceLeavesAParentItsGrace`, seen to fail without the fix.

**Cost.** A hole needs five later records, a sweeper's word or a wait. A clock that steps between each of five records is a fast clock, and still ages it.
