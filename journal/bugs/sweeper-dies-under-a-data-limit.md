# A sweeper dies under a limit on its data (open)

**Found by** a model tester of outside assumptions (O6).

**How it shows.** A sweeper that is built with cgo dies at once under `ulimit -d` of 1,536 MiB on 32 cores. It runs under a smaller limit.

**Cause,** by reading. From that size on it maps three quarters of its limit for huge pages. That limit counts untouched mappings too, and each thread's stack.

**Tried.** Nothing yet.

**Test.** The script `assumptions/sweeper-dies-under-a-data-limit`, which `TestExpectedFailures` in `internal/lab/known` runs.
