# A wrong reducer blames a healthy room's first events

**Found by.** A model tester who followed up earlier testers' leads.

**How it showed.** A reducer that was wrong on every write passed its trial, and a healthy replica was named and paged for.

**Cause.** The trial took only events before the culprit that both sides recorded alike, and at a room's start there are none.

**Fix.** It goes on with those after the culprit. With none at all, the reducer must reproduce some other change nearby.

**Test.** `TestAReducerIsTriedPastTheCulpritIfNothingPrecedesIt` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** A query may read past its culprit for the trial.
