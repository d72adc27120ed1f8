# A restart lost the end of a withdrawn alert

**Found by** a model tester of questions and alerts (A39).

**How it showed.** A healthy room fired for another hour.

**Cause.** A new sweeper read a room's ledger only if it had a finding.

**Fix.** By [the rule](../only-a-proof-ends-an-incident.md), a listing keeps its withdrawn skips, and so has the ledger read.

**Test.** `TestTheNextSweeperSendsTheEndOfAWithdrawnAlert`

**Cost.** None.
