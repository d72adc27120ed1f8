# `--since` passed over an unheard run before an older snapshot

**Found by.** A model tester, on real processes.

**How it showed.** `--since REPLICA:POS` agreed over a split on a cut-off server, if the replica was next loaded from an older snapshot.

**Cause.** A pause lay before the range if the restore after it did.

**Fix.** [That of a sealed tail](since-before-the-outage-skips-a-sealed-tail.md).

**Test.** `TestARangeHoldsAPauseThatAnOlderSnapshotFollows`, and the tester's script.

**Cost.** Those refusals.
