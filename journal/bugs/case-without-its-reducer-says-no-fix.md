# A case that is opened without its reducer says "this is no fix"

Status: open

**Found by** a model tester of a fleet.

**How it showed.** A case was made with `--reducer-cmd`, and opened with plain `bisect --local CASE`. It exited 3 with a verdict on a fix, which nobody had asked for.

**Cause.** By reading, any reducer with another name than the original's counts as a fix, and so does the built-in one.

**Test.** None.
