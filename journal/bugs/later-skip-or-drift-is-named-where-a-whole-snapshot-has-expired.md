# A later skip or drift is named where a whole snapshot has expired

**Status: open.** Found by the model that fixed [a wider bug](later-culprit-where-a-whole-snapshot-has-expired.md).

**How it shows.** Replicas record whole states. One misapplies an event that no kept snapshot precedes, and later skips an event or drifts. `bisect` names the later fault as the earliest split. A later repeat or order split was refused in the cases tried.

**Cause,** by reading. The refusal `undecided` for an event that can't be replayed doesn't cover these kinds.

**To see it:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/debug/verdict -run 'TestOpenBugNoLaterFaultIsNamed'`
