# After a broken line, a repeated position made the log pass for up to date

Status: fixed, with a residue

**Found by:** a model tester of the clients

**How it showed:** `bisect` refused until the repeat, and then agreed.

**Cause:** The repeat opened the log anew, and the note that some log in doubt is open was set only for `members` lines.

**Fix:** It is set where logs are opened. Logs in doubt are also stopped when the input ends.

**Test:** `TestARepeatDoesNotClearADoubt` in `internal/cli`.

**Cost:** None.

**What failed on the way:** Nothing.

**Residue:** The feeder knows only the positions of its own input. If a log's very first line is the broken one, and its writer then goes back to a saved position and stops, that counts as going on. A fix needs the recorder to tell the feeder whether a position was new, and was not tried. `TestOpenBugAnInputsFirstLineThatRepeatsClearsNoDoubt` shows it, and is expected to fail.
