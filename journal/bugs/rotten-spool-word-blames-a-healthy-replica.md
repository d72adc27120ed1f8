# One bad bit in a spool's words was sent as fact

**Found by:** a model tester who followed up leads in capture

**How it showed:** A changed offset lost a record with no gap, and a healthy replica was named.

**Cause:** The words had no checksum.

**Fix:** Each has one, in both heads. The first is written before the second, so a kill or a bad sector leaves one sound. A run whose words are lost in both is declared as stopped.

**Test:** `TestNoBadByteOrSectorCostsMoreThanItsEntries` in `internal/send/spool`.

**Cost:** Spool version 3, which older programs leave alone. Changing a word writes two pages. The words of older spools can only be checked for their range.

**What failed on the way:** One checksum over all the words was dropped on paper: two recorders that share an orphan change different words at once.
