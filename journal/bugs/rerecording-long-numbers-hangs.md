# Recording an input with long numbers again hung for good

**Found by:** a model tester of the clients

**How it showed:** `record` retried a comparison of 2.4 MB for ever, and so did each later recorder on the spool.

**Cause:** Comparisons were bounded by a count that left no room for the rounded digests.

**Fix:** They cover half as many positions, and at most 32 MiB of content. A call that is too large is no longer retried.

**Test:** `TestManyLongNumbersCanBeGivenAgain` in `recorder`.

**Cost:** None.

**What failed on the way:** Nothing.
