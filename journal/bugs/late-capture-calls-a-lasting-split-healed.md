# A capture that began late calls a split healed that lasts

Status: open

**Found by.** A model reviewer of the checkers, once the judge of real states checked `healed` in late captures.

**How it showed.** In 3 of 4,300 generated rooms the culprit is real but said to have healed, though the replicas were never equal again on its keys. Each has several faults on one replica, and the report names another split as `lasting`.

**Cause.** Not traced. In one room the replica restarts from its own wrong state, with only a hash and no `from`. In another the wrong event came before the other logs begin.

**Fix.** None has been tried.

**Test.** `TestOpenBugALateCaptureCallsALastingSplitHealed` in `internal/lab/truth`.

**Cost.** None.
