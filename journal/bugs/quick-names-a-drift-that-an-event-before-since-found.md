# `--quick` named a drift from before `--since`

**Found by** `ways_of_asking.py` of the on-call tester's rig, on new seeds.

**How it showed.** The full verdict refused as `earlier`, and `--quick` named the drift.

**Cause.** The event that found it lay before the bound, but the drifted replica came to it late, and `--quick` went by that record's cut.

**Fix.** It then leaves the answer to the full verdict.

**Test.** `TestBounds` in `internal/cli`, "a drift that an event before --since found on a replica that lagged".

**Cost.** None.

**What failed on the way.** Nothing.
