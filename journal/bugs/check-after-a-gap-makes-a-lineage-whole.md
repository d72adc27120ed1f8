# A named pair or a page got a verdict across a gap that a check followed

Status: fixed

**Found by** a model developer, from a suggested command in `ways_of_asking.py`.

**How it showed.** `b` had a gap and then a `check`, and `c` loaded its state. `bisect ROOM a c` agreed, or named a later event as the earliest, or refused as `earlier` with no missing range. So did two hashes of which one was on `b` or `c`. With no check they were refused as `gap`.

**Cause.** A check after a gap begins a lineage of its own, and `checkRoot` sought a gap only under a restore's source or a life that follows one. A log that was compared through its end had its gaps listed anyway.

**Fix.** A root that begins with a check rests on the gap before it. So that a page still leads somewhere, its refusal now has a `lead` from the range after the gap.

**Test.** `TestACheckMakesNoLineageWholeAcrossAGap` in `internal/cli`.

**Cost.** Those queries are refused until the gap expires, or `--since` lies after it.

**What failed on the way.** Nothing.
