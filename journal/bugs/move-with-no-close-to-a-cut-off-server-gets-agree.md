# A move with no close to a cut-off server gets `agree`

**Found by** a model auditor of the documented limits.

**How it showed.** `bisect` agreed for as long as the new server was cut off.

**Cause.** The old recorder went on vouching for the log.

**Fix.** A log that lacks events and stands still refuses `agree` while any recorder is silent.

**Test.** `move_without_close_test.go` in `node`. The tester's script passes.

**Cost.** See [the rule](../missing-runs.md).
