# `--until` on another replica's position passes over a gap at that very cut

Status: open

**Found by.** The property test of withheld records, in 1 of 5,000 generated rooms. It fails on 9d1693f too.

**How it showed.** `cat --until` exited 0 without a restore that lay at the bound's cut, and whose record was lost. A repeat or a check there would be missed too, also by `bisect`.

**Cause.** `Holding` in `scope/until.go` ends the range once a log has all the cut's events, though only its next record proves that no more lie at that cut.

**Fix.** None yet.

**Test.** `TestOpenBugAGapAtTheCutOfUntil` in `internal/cli`.

**Cost.** None.

**What failed on the way.** Refusing for a gap that begins at the cut mended both rooms, and passed the ranges' scripts. But it also refuses the `--until` just before a gap that `TestRangesAndRefusals`, "lost after until", demands an answer for, with a split in it. Such a gap should bar only `agree` and the readers, and there was no time to build that.
