# A file from `export --since` agreed without the wrong replica

**Found by.** A model tester who checked a record of clients' requests under faults.

**How it showed.** The cluster refused as `earlier`, and the file agreed among the other two.

**Cause.** A closed log with no record in the range looked wholly expired, and was left out.

**Fix.** An export keeps at least one record of every log.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "a wrong replica with no record in the range". It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Nothing.
