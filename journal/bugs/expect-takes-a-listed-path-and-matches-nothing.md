# `expect` takes a listed path, and matches nothing (open)

**Found by** a model tester of reports (Y22).

**How it shows.** A path that is copied from `splits` or a report, such as `sheet:*.cells[].bold`, is called "in force". Its split still pages.

**Cause,** by reading. Reports write `[0]`, `[]` and `sheet:*`. An expectation knows only dots, and `*` as a whole part.

**Tried.** Nothing yet.

**Test.** The script `reports/expect-takes-a-listed-path-and-matches-nothing`, which `TestExpectedFailures` in `internal/lab/known` runs.
