# After a broken line, a repeated position made the log pass for up to date

Status: fixed

**Found by:** a model tester of the clients

**How it showed:** `bisect` refused until the repeat, and then agreed.

**Cause:** The repeat opened the log anew, and the note that some log in doubt is open was set only for `members` lines.

**Fix:** It is set where logs are opened. Logs in doubt are also stopped when the input ends.

That left a log whose very first line was the broken one, since the feeder knows only the positions of its own input, and took any for a later one. It now hands that doubt to the recorder (`Log.Doubt`), which neither vouches for the log nor closes it until it has gone past all that it found.

**Test:** `TestARepeatDoesNotClearADoubt` in `internal/send/feed`, `TestLiveInputThatMayHaveLostALineReopensAClosedLog` in `internal/cli`, and `TestALogInDoubtIsNotVouchedForUntilItGoesOn` in `internal/capture/node`.

**Cost:** After a broken line, a log whose input only repeats what is saved stays open. While it stands there, that recorder's other rooms in its partition are `unflushed` too.

**What failed on the way:** Nothing.
