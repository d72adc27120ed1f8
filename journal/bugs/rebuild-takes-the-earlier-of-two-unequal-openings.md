# `rebuild` took the earlier of two unequal openings

**Found by:** a model tester of the readers

**How it showed:** A sound replica was rebuilt with a peer's older drift, since the peer's log had opened one event earlier.

**Cause:** The peer stood in for the source of the later opening, which then spoke against nothing.

**Fix:** If no record leads to the start, a log's opening with no source that differs from the rebuilt state is refused, unless `--since` names a position.

**Test:** `TestARebuildOfARoomThatHadStateBeforeItsLogs` in `internal/cli`.

**Cost:** With nothing lost, 30 more of 8,098 generated questions are refused, 70 in all. Those 30 had been answered rightly.
