# A reload erases a split of own hashes

Status: fixed

**Found by.** A model tester of the verdicts.

**How it showed.** Two replicas gave different `own_hash` values at the same events. The wrong one was restarted before the next event, and the whole room got `agree`, while `--until` named the drift.

**Cause.** Of a log's own hashes at one cut, the pass kept only the last.

**Fix.** It keeps each that differs from the one before, and the judge compares two logs' in order.

**Test.** `TestAReloadDoesNotEraseAnOwnHashThatDiffered` in `internal/debug/verdict`, which fails without the fix.

**Cost.** None measured.
