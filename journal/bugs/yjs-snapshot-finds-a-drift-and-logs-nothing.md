# A Yjs snapshot found a drift, and logged nothing

**Found by** a model tester. The room agreed until its next record.

**Cause.** The hourly snapshot took up the new hash in silence.

**Fix.** It logs a check if the hash isn't the last one logged.

**Test.** "a snapshot that finds a change logs it".

**Cost.** None.
