# A shorter retention took an earlier run for a late tail

**Found by.** A model tester of the operator's tools.

**How it showed.** A log's second run lasted 90 s under a retention of 32 s.

**Cause.** [An earlier fix](late-tail-not-yet-in-a-block-expires-at-once.md) dated a record by its file's period, and the old period ended in the future.

**Fix.** In such a file, a record is dated by its block.

**Test.** `TestARunFromBeforeTheRetentionWasShortenedIsNoLateTail`. It failed without the fix, and the script now passes.

**Cost.** A read for each such run.
