# A case that is opened without its reducer says "this is no fix"

**Found by** a model tester of a fleet.

**How it showed.** A case was made with `--reducer-cmd`, and opened with plain `bisect --local CASE`. It exited 3 with a verdict on a fix, which nobody had asked for.

**Cause.** By reading, any reducer with another name than the original's counts as a fix, and so does the built-in one.

**Fix.** Only `--check-fix` judges a fix. With no reducer flag, a program that lacks the case's reducer reads the evidence from the records and replays nothing. A case keeps up to 64 KiB of each split's values for that, since the expected ones come from replay. An older case shows the payload and the recorded outcomes.

**Test.** `internal/lab/acceptance/testdata/cases.txtar`. The find's script passes.
