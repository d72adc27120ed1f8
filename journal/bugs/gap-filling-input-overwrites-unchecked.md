# An input that filled a gap wasn't compared with what lay beyond it

**Found by:** a model tester of the clients

**How it showed:** With 1-5 and 11-15 saved, an input of 6-15 with another 12 exited 0 and forked the log.

**Cause:** Only positions up to the run's own progress counted as given before.

**Fix:** A numbered run has all positions up to the log's end compared before it writes them (`Filling`).

**Test:** `TestARunThatFillsAGapIsComparedBeyondIt` in `recorder`.

**Cost:** A round trip for each 32,768 such positions. They wait while a hole among them is on a node that is down.

**What failed on the way:** Nothing.
