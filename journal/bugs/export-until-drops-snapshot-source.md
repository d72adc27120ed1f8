# `export --until` left out a snapshot's check

**Found by.** A model tester who checked a record of clients' requests under faults.

**How it showed.** The file refused where the cluster named the split.

**Cause.** Each log was cut alone, at the cut's last event.

**Fix.** An export's ends come from the same range as a verdict's ([ranges](../ranges.md)).

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "a snapshot at the range's end". It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Nothing.
