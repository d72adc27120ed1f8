# A node whose disk hung passed its health check

Status: fixed

**Found by** a model tester of the operator's tools.

**How it showed.** With its file system frozen a node stored nothing, and `/healthz` was still 200 after 200 s.

**Cause.** Only a write that failed, or a full disk, counted. Nothing timed one that never returns.

**Fix.** While a commit of the write-ahead log has taken over 20 s, the node reports a failing disk: in `/healthz`, its metric and `status`.

**Test.** `TestANodeWhoseDiskHangsSaysThatItTakesNoWrites` in `internal/capture/node`.

**Cost.** None. A node that is given nothing to write doesn't notice.
