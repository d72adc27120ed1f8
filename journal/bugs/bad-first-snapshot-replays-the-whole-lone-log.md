# A second replica's bad opening snapshot makes each query replay the first one's log

Status: fixed

**Found by** a model tester of the fixes to verdicts.

**How it showed.** A swept room of 60,000 events took 60,000 replays to name the drift. It took none before.

**Cause.** The fix for [a fault from before the second log](healthy-replicas-blamed-when-their-capture-begins-later.md) replays the guessed source from its start, on all keys, and no mark keeps that.

**Fix.** The sweeper keeps in the link how far its replay left every key as it was recorded. A query under a reducer of the same name, which passes the exam, replays only the rest.

**Test.** `TestABadFirstSnapshotIsNamedFromFewReplays` in `internal/debug/verdict`.

**Cost.** After a fault that lasts, the records from there to the second log are still replayed by each query. If the sweeper runs the faulty build under the name of the right one, the fault is given as a drift with no replica, and `--exhaustive` names it.

**What failed on the way.** Nothing.
