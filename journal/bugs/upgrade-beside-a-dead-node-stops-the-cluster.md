# An upgrade beside a dead node stopped the cluster

**Found by** a model tester of the fixes to membership, on real processes.

**How it showed.** The first node on the new program never got ready.

**Cause.** The older release leaves no witness in memory, and never says that it heard a peer stop.

**Fix.** A peer of an older release is believed, as that release believed it.

**Test.** `TestTheFirstNodeIsUpgradedBesideADeadOne`. Without the fix it hadn't ended after 200 s, and with it took 50. The tester's script no longer shows the bug.

**Cost, and what is left.** Beside such a peer, a rollback that neither it nor the machine's memory has seen still goes unnoticed.
