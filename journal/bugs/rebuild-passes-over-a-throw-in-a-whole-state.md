# `rebuild` passes over a throw in a whole state (open)

**Found by** a model tester of the readers' fixes (X89).

**How it shows.** The fix throws on an event, and answers `after` with `"threw":true`. `rebuild` exits 0 with a state that lacks the event, and a cut that claims it.

**Cause,** by reading. A whole state's replay looks at `threw` only beside a rejection.

**Tried.** Nothing yet.

**Test.** The script `changed-readers/rebuild-passes-over-a-throw-in-a-whole-state`, which `TestExpectedFailures` in `internal/lab/known` runs.
