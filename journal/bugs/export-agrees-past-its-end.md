# An export agreed on a time past its end

**Found by.** A model tester of the on-call engineer's commands.

**How it showed.** The file said `agree` for a range of which it had no record.

**Cause.** An excerpt counted as a closed log, and the file kept neither its moment nor its bounds.

**Fix.** Version 2 keeps both. An older file refuses a time that no later record proves.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "a time past a file's end", and the case after it. It failed without the fix, and the find's script now passes.

**Cost.** The previous release can't read new exports or cases.

**What failed on the way.** Nothing.
