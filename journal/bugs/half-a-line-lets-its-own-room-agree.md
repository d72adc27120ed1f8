# Half a line lets its own room agree

**Found by** a model auditor of the documented limits.

**How it showed.** A closed room agreed while `record` held half a line that named it.

**Cause.** A recorder that waited for its input refused no `agree`.

**Fix.** It counts as silent.

**Test.** `unsent_test.go` and `waiting_test.go` in `node`. The tester's script passes.

**Cost.** See [the rule](../missing-runs.md).
