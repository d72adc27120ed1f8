# Once retention began at a reload, every `--until REPLICA:POS` was refused

Status: fixed

**Found by** a model tester of the cluster.

**How it showed.** A room was unloaded and later loaded with a restore. Once the first stay had expired, `bisect`, `cat` and `replay` refused any `--until` on another replica's position as `expired`, though all of the range was retained.

**Cause.** `Holding` in `scope/until.go` took a life with no retained record for all that the log had of the range.

**Fix.** It is so only if no restore goes on inside the range.

**Test.** `TestARangeAfterAReloadIsWholeOnceTheStayBeforeHasExpired` in `internal/cli`.

**Cost.** None.

**What failed on the way.** Nothing.
