# A second replica's bad opening snapshot makes each query replay the first one's log

Status: open

**Found by** a model tester of the fixes to verdicts.

**How it showed.** A swept room of 60,000 events took 60,000 replays to name the drift. It took none before.

**Cause.** The fix for [a fault from before the second log](healthy-replicas-blamed-when-their-capture-begins-later.md) replays the guessed source from its start, on all keys, and no mark keeps that.

**Fix.** None has been tried. The answer is right.

**Test.** `TestOpenBugABadFirstSnapshotIsNamedFromFewReplays` in `internal/debug/verdict`.

**Cost.** None.

**What failed on the way.** Nothing.
