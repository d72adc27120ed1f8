# Live `record` dropped the restore after a conflict, and the room agreed

**Found by:** a model tester of the clients

**How it showed:** All later lines of the log were dropped with no word, and it still read as closed.

**Cause:** The conflict is found in the background, when the restore may be in the spool already. A failed run that had added nothing was closed.

**Fix:** The pump itself drops entries up to the next restore, and goes on there in a new run. The spool notes that it is dropping. A failed run is closed as it was found only for a complete input.

**Test:** `TestLiveInputGoesOnAtTheRestoreAfterAConflict` in `recorder`. `TestAHostsLogThatFailsStaysUnclosed` has the Go package.

**Cost:** A Go host's log that fails stays unclosed even if it had added nothing.

**What failed on the way:** Nothing.
