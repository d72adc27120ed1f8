# `show` hides the repeat of a duplicate

- **Found by** a model tester of the debugger.
- **Showed:** `bisect` named a duplicate and suggested `show`, which gave every replica one application and one state hash.
- **Cause:** An event was found by where a cut first has it, and a repeat changes no cut.
- **Fix:** `show` also lists each repeat that changed something. It takes those from the sweeper's incidents, and reads the records that no sweeper has.
- **Test:** `TestAnEventIsShownWithItsRepeats` in `internal/debug/inspect`. The tester's script passes.
- **Cost:** In a room that isn't swept, `show` reads each log from the event on. In a swept one it reads the pages of incidents.
