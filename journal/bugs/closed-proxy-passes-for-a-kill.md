# A closed proxy passes for a kill

**Found by** a model auditor of the documented limits.

**How it showed.** A live server's split got `agree` once its proxy had stopped.

**Cause.** A recorder that seemed killed refused no `agree`.

**Fix.** Any silence refuses it.

**Test.** `hangup_test.go` in `node`. The tester's script passes.

**Cost.** See [the rule](../missing-runs.md).
