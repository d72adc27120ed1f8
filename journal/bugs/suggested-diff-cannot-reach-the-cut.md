# `bisect` suggested a `diff` that could not show its split

Status: fixed

**Found by** the property test of suggested commands, and `ways_of_asking.py`.

**How it showed.** The `diff` exited 2, "can't be brought to this cut", or 3 with no key, or said that no key differs. "The range before this one" agreed where `--since` was a rollback.

**Cause.** `diff` compares the events that both replicas have. The culprit, or the event that gives a drifted key, lay outside those, or came after an event outside them on its key, and no replay stands in for a wrong record. The range before ended at the rollback's own cut, which precedes the split.

**Fix.** `showsBetween` picks a pair of which none of that holds, or there is no suggestion. The range before a position ends one position earlier.

**Test.** `TestNoDiffIsSuggestedThatCannotShowTheSplit` and `TestTheRangeBeforeARollbackEndsBeforeIt` in `internal/cli`.

**Cost.** A split that lasts reads one more checkpoint, and the records by which its replica was ahead there.

**What failed on the way.** Nothing.
