# One replica outvotes another

**Found by.** The model that fixed the verdicts, in generated rooms.

**How it showed.** In logs that began late, a healthy replica was named for a drift of `own_hash`, though there were only two.

**Cause.** The other had drifted before its log began, and restored from before that too. Its two lineages counted as two voices.

**Fix.** A replica has one voice.

**Test.** `TestTwoLineagesOfOneReplicaOutvoteNobody` in `internal/lab/truth`. The test fails without the fix.

**Cost.** None measured.
