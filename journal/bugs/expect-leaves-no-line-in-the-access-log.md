# `expect` leaves no line in the access log (open)

**Found by** a model tester of upkeep (Y23).

**How it shows.** An expectation can silence a build's pages, and no node logs who made or withdrew it.

**Cause,** by reading. Its call is marked as unlogged, and its handler notes no change.

**Tried.** Nothing yet.

**Test.** The script `upkeep/expect-leaves-no-line-in-the-access-log`, which `TestExpectedFailures` in `internal/lab/known` runs.
