# A refusal suggests replicas that are refused too

Status: fixed

**Found by.** The on-call rig's `ways_of_asking`, at seed 71029.

**How it showed.** "Only the 2 replicas that are whole" was refused as `gap`.

**Cause.** One of them had a gap before `--since` that no check followed. Only the range itself was looked at.

**Fix.** Such a replica isn't whole.

**Test.** `TestBounds` in `internal/cli`, "other replicas, of which one has had no check since a gap".

**Cost.** None known.
