# The replicas that a refusal suggested as whole were refused too

**Found by** `ways_of_asking.py` of the on-call tester's rig, on new seeds.

**How it showed.** One of them had a gap before `--since`, and its next check inside the range.

**Cause.** The suggestion had its own test for that, which looked only at lineages in use.

**Fix.** It uses the verdict's `requirePlaced`.

**Test.** `TestBounds` in `internal/cli`, "other replicas, of which one has its check since a gap inside the range".

**Cost.** None.

**What failed on the way.** Nothing.
