# `--check-fix` passes a reducer whose replay is unknown

- **Found by** a model tester of the debugger.
- **Showed:** An `order` case passed a reducer that mends nothing, and serialises an object.
- **Cause:** Both replays were unknown, so the split was unproved, which was taken for a fix.
- **Fix:** Each comparison has four results, and an unknown one gives exit 2.
- **Test:** `TestAFixNeedsTwoKnownAndEqualOutcomes` in `internal/debug/casefile`. The tester's script passes.
- **Cost:** A right fix that goes by the order of fields can't be confirmed.
