# `compare` named a later event as the first, past ones that it couldn't replay

**Found by:** a model tester of pages

**How it showed:** A migration left two events of a whole state with no snapshot, and one of them was wrong. `compare` named a later one, with no `reason`.

**Cause:** Unknown replays were dropped once any difference was found.

**Fix:** One is dropped only if its replica had the first difference by then, or it follows a difference of its own origin.

**Test:** `TestADifferenceIsFirstOnlyIfNoUnknownReplayPrecedesIt` in `internal/cli`.

**Cost:** None that was measured.
