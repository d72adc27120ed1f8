# A healthy replica whose log opens later is blamed for another's fault

Status: fixed

**Found by.** A model tester of the verdicts.

**How it showed.** A replica opened with a restore that had no `from`. It was named for a `drift`, because its right state wasn't the faulty peer's.

**Cause.** A snapshot's source was guessed from its cut alone, and the guess was then taken as a fact.

**Fix.** A link records that it is guessed, and such a link convicts nobody (`verdict/blame_guesses.go`). The answer is a `drift` with no replica, unless two others outvote the loader.

If the source was the only log by then, its lineage is replayed. Where the loader holds just what the source would have, but for a misapplied event or a repeat, that is named (`verdict/collect_sources_replay.go`).

**Test.** `TestALogThatOpensLaterIsNotBlamedForAnothersFault` and `TestAFaultBeforeALateLogIsNamed` in `internal/debug/verdict`. Each fails on the old code, and the find's script now passes.

**Cost.** Of two replicas, one that loads a spoiled snapshot with no `from` is no longer named. While such a drift is in range, each query replays the records from before the second log. A drift of the source in that time is still given with no replica.
