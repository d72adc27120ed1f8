# `diff` missed a repeat at its cut, if the replica later restarted or moved

**Found by** the property test of withheld records, in 1 of 2,000 rooms on new seeds.

**How it showed.** It printed "no key differs" and exited 0, where the repeat had changed a key.

**Cause.** The records after a cut's last event were taken in only if the cut lay in the replica's last life.

**Fix.** They are in whichever life of the lineage has all of the cut.

**Test.** `TestBounds` in `internal/cli`, "a repeat at that cut, before a restart or a move".

**Cost.** None.

**What failed on the way.** Nothing.
