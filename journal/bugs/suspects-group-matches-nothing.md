# A suspect's group matches nothing (open)

**Found by** a model tester of pages and alerts (Y16).

**How it shows.** A suspect that pages has no row in `splits` or `serve`, so its alert's `group` finds nothing.

**Cause,** by reading. That of [a suspect beside an expected split](paged-suspect-is-listed-only-as-expected.md).

**Tried.** Nothing yet.

**Test.** The script `pager/suspects-group-matches-nothing`, which `TestExpectedFailures` in `internal/lab/known` runs.
