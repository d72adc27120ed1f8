# `agree` overtakes the opening of a move with no close

**Found by** a model auditor of the documented limits.

**How it showed.** `bisect` agreed just after a replica had moved, with no close, and split.

**Cause.** Nothing waited for the new server's opening.

**Fix.** Before any `agree` over a running replica, the recorders that answer send their openings.

**Test.** `move_without_close_test.go` in `node`. The tester's script passes.

**Cost.** A muster before each such `agree`.
