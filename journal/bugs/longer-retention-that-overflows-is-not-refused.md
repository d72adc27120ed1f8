# A longer retention that overflows the disks isn't refused (open)

**Found by** a model tester of the operator's tools (Q8).

**How it shows.** `admin set --retention` takes a time that the disks can't hold, with no word. Capture stops once they are full.

**Cause,** by reading. The check for an overflow looks only at fewer nodes or more copies.

**Tried.** Nothing yet.

**Test.** The script `tending/longer-retention-that-overflows-is-not-refused`, which `TestExpectedFailures` in `internal/lab/known` runs.
