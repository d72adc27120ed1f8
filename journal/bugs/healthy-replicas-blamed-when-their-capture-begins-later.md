# A healthy replica whose log opens later is blamed for another's fault

Status: fixed, with a residue

**Found by.** A model tester of the verdicts.

**How it showed.** A replica opened with a restore that had no `from`. It was named for a `drift`, because its right state wasn't the faulty peer's.

**Cause.** A snapshot's source was guessed from its cut alone, and the guess was then taken as a fact.

**Fix.** A link records that it is guessed, and such a link convicts nobody (`verdict/guesses.go`). The answer is a `drift` with no replica, unless two others outvote the loader.

**Test.** `TestALogThatOpensLaterIsNotBlamedForAnothersFault` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** Of two replicas, one that loads a spoiled snapshot with no `from` is no longer named. The report doesn't name the faulty peer's event either, though its record and the reducer would allow that: `TestOpenBugAFaultBeforeALateLogIsNamed`.
