# Two steps of a clock turn a late parent into a skip

**Status: open.** Found by the model that fixed [a wider bug](clock-step-turns-a-late-parent-into-a-skip.md).

**How it shows.** A parent is 3 s late, and the replica's clock steps 15 s forward twice meanwhile. `bisect` names a skip.

**Cause,** by reading. A hole's age goes by the writer's times, less only their longest pause.

**To see it:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/debug/verdict -run 'TestOpenBugAClockThatStepsTwice'`
