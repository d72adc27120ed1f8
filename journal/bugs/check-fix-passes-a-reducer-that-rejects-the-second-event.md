# `--check-fix` passes a reducer that rejects the second event

- **Found by** a model tester of the debugger.
- **Showed:** An `order` case passed a reducer that rejects whichever event comes second.
- **Cause:** "The split is not proved" was taken for "the fix works", and two rejections compared as equal.
- **Fix:** The trial replays both sides itself (`Checker.Sides`), and needs two known, equal outcomes.
- **Test:** `TestAFixNeedsTwoKnownAndEqualOutcomes` in `internal/debug/casefile`. The tester's script passes.
- **Cost:** None.
