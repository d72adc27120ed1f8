# An unheard run is refused as `earlier`, with no range (open)

**Found by** a model tester of late runs (T14).

**How it shows.** A healthy room with a run on a cut-off server is refused as `earlier`. The refusal names neither a range nor that server.

**Cause,** by reading. The restore after that run fits no record, and that doubt is returned before the roll is called.

**Tried.** Nothing yet.

**Test.** The script `shifts/unheard-run-is-refused-as-earlier-with-no-range`, which `TestExpectedFailures` in `internal/lab/known` runs.
