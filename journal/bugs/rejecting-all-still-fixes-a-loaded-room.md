# Rejecting every event passed for a fix just after a load

**Found by.** A model tester of the last fixes.

**How it showed.** A loaded room's first event was misapplied, and should have changed nothing. A reducer that only throws `Rejected` got "the fix works".

**Cause.** [The fix for such reducers](check-fix-passes-a-reducer-that-rejects-all.md) tries them on earlier events, and passed them if there were none.

**Fix.** A reducer that rejects the event passes only if it applies an earlier one. With none to try, `--check-fix` exits 2.

**Test.** "an event that should have been rejected is expected to leave its key, ...", which failed without the fix. It used to demand exit 0 with no earlier event. It now demands 2 there, and 0 with one.

**Cost.** A right rejection of a case's first event gets exit 2 too. Later events aren't tried.
