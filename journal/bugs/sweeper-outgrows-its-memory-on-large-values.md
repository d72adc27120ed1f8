# A sweeper outgrows its memory on large values (open)

**Found by** a model tester of overloads (O5).

**How it shows.** With 300 rooms of 100 KB to catch up on, a sweeper that may use 1 GiB passes 1,280 MiB within 6 s, at each start.

**Cause,** by reading. Each visit has its own cache and reads, and nothing books what all of them hold together.

**Tried.** Nothing yet.

**Test.** The script `edge/sweeper-outgrows-its-memory-on-large-values`, which `TestExpectedFailures` in `internal/lab/known` runs.
