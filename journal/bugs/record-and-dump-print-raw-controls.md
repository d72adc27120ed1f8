# `record` and `dump --run` printed controls as they were

**Found by:** a model tester of bad input and guards

**How it showed:** C1 controls and invisible marks in a name reached the terminal.

**Cause:** Both wrote their lines without `render.WriteLine`.

**Fix:** Both use it.

**Test:** `TestAcknowledgementsEscapeControls` in `internal/cli`. Only the find's script covers `dump`.

**Cost:** None.

**What failed on the way:** Nothing.
