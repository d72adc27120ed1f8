# An undecided change stops healing

**Status: open.** Found by the model that fixed [a wider bug](interrupted-change-lies-in-wait-and-stops-healing.md).

**How it shows.** An admin's command is killed after nodes have accepted its change. If a node then dies, its rooms aren't taken over until an admin decides that change. `status` says so.

**Cause,** by reading. The healer's proposal meets the admin's, which a node's permit can't sign.

**To see it:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/cluster/membership -run 'TestAnInterruptedChangeDoesNotStopHealing'`
