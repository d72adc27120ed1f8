# A departed replica's list of members kept a sound room refused

**Found by** a model tester that followed up the others' leads.

**How it showed.** A replica that had long left listed one that never started. The room was refused as `gap`, though no replica in use listed that one.

**Cause.** The room's members were the union of every log's last list.

**Fix.** The list of a log that is over doesn't count if every listing log that is open, or has outlasted it, leaves it out.

**Test.** `TestTheListOfAReplicaThatHasLeftDoesNotCount` in `internal/capture/node`.

**Cost.** None.
