# A read misses a fork that a verdict found

**Open.**

**Found by** the fault simulator, with a check that [a model's second reading](../second-reading-of-the-last-checkers.md) asked for.

**How it shows.** Two writers share a log. After recovery `bisect` refuses the room as `chain`, at positions 5 to 11. Ten milliseconds later a read like `cat`'s gives all 66 records, with nothing missing. One of twelve runs of seed 1243210 did so, and broke no other check. It wasn't tried on real processes.

**Cause.** Not traced. Probably the loser's records lie unacknowledged on one node, which the verdict heard and the read did without.

**Tried.** No fix was built: it was found after the last change of the product.

**Test.** `TestOpenBugAReadShowsTheForkThatAVerdictFound` in `faultsim` is expected to fail. Its checker, `demandForksInReads`, runs only with `SPLITPOINT_OPEN_BUGS=1`.
