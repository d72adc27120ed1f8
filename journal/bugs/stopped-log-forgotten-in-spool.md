# A log that was stopped in an outage was forgotten by the next recorder

**Found by:** a model tester of the clients

**How it showed:** The log read as closed at its earlier end.

**Cause:** The spool had no word for a stop, and a queue with no entries and no base was removed.

**Fix:** The spool states the ending, and every queue is sent, also an empty one.

**Test:** `TestALogThatIsStoppedInAnOutageStaysUnclosed` in `recorder`.

**Cost:** A log that a dead recorder had only opened is left open, unless the spool proves that it was given nothing.

**What failed on the way:** Nothing.
