# Acknowledgements that nobody reads keep every closed log (open)

**Found by** a model tester of the clients (P6).

**How it shows.** While its output is an unread pipe, `record` grows by 2.8 KB for each log that it closes.

**Cause,** by reading. What waits to be printed is kept by run, with no bound, and keeps the run alive. Keeping it by name would merge two runs' acknowledgements, and still grow with the names.

**Tried.** Nothing yet.

**Test.** The script `writers/unread-acknowledgements-keep-every-closed-log`, which `TestExpectedFailures` in `internal/lab/known` runs.
