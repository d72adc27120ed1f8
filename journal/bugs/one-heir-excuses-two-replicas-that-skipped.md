# One heir that gets a lost event excuses two replicas that skipped it

Status: fixed

**Found by.** A model tester of the fixes to verdicts.

**How it showed.** Two replicas lost one event and moved with no `from`. One heir got it. `bisect` agreed on the closed room, though the other heir ended unequal.

**Cause.** [A fix](two-moves-with-a-late-parent-blame-the-first-replica.md) didn't count a log with no event of its own among those that need an heir.

**Fix.** Every log that ended in that state is counted, against every restore that could have loaded it.

**Test.** `TestOneHeirDoesNotGoOnForAnotherThatNeverGetsTheParent` in `internal/cli` fails without the fix. The find's script passes.

**Cost.** None known.
