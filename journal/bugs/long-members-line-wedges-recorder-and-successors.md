# One very long `members` line was retried for ever

**Found by:** a model tester of bad input and guards

**How it showed:** `record` never ended, nor did later ones on its spool.

**Cause:** Nothing bounded the list, and nodes take no more than 131,072 items.

**Fix:** A list is limited to 10,000 names and 1 MiB, in `Recorder.Log` and in lines. One that is past that in an old spool is left out with an error, and its records are sent.

**Test:** `TestTooManyMembersAreRefused` in `recorder`.

**Cost:** A new limit.

**What failed on the way:** Nothing.
