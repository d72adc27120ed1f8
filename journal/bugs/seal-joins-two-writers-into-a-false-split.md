# A seal joined two overlapping writers

**Found by** a model tester that reproduced the project's known issues.

**How it showed.** The first of two writers died with its spool, and was sealed. The log read as one run after the other, and a healthy replica was blamed for a `duplicate`.

**Cause.** A run says how long it lasted only when it ends, so nothing showed the overlap.

**Fix.** After a run that never ended, the [values at the seam](short-overlap-of-two-writers-is-a-false-split.md) are always compared.

**Test.** `TestWritersThatOverlapUnseenByTheClocksForkTheLog` in `internal/capture/node`, with the seal.

**Cost.** A sealed run whose lost tail changed one of those values has its last record as `chain`, where that was a false `drift`.
