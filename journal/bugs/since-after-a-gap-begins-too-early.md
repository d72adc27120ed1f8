# `--since` just after a gap began at the gap's start

**Found by** `many_faults.py` of the on-call tester's rig, on new seeds.

**How it showed.** It named a real split from before the bound, in place of the earliest in the range, and `cat` printed the other logs from there.

**Cause.** The bound's cut lacked the events of the gap.

**Fix.** They are taken from the next check with a cut. With no such check the range is still wider than was asked.

**Test.** `TestBounds` in `internal/cli`, "a --since just after a gap".

**Cost.** Such a bound reads its log as far as that check.

**What failed on the way.** Nothing.
