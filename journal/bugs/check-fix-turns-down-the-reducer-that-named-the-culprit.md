# `--check-fix` turns down the reducer that named the culprit

- **Found by** a model tester of the debugger.
- **Showed:** The sound reducer failed its own `misapplied` case.
- **Cause:** A key that the faulty build missed took the peer's value, while the expected values used the faulty replica's.
- **Fix:** The trial starts from the proof's state.
- **Test:** `TestTheReducerThatNamedAMisappliedEventIsItsFix` in `internal/debug/casefile`. The tester's script passes.
- **Cost:** None.
