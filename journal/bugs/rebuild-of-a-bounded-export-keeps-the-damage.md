# `rebuild` of a bounded export keeps the damage (open)

**Found by** a model tester of the readers' fixes (X88).

**How it shows.** The damage precedes an export's `--since`. `rebuild --local` prints the damaged state, with a note that its start is taken to be sound. Its source prints the right one.

**Cause,** by reading. What the export left out reads as expired, which a rebuild with no bound excuses.

**Tried.** Nothing yet.

**Test.** The script `changed-readers/rebuild-of-a-bounded-export-keeps-the-damage`, which `TestExpectedFailures` in `internal/lab/known` runs.
