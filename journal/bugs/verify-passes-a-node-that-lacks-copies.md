# `verify` passed a node that lacked its copies

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A node that was cut off from its peers held nothing, and `verify` exited 0.

**Cause.** It asked only whether each node had caught up since its start.

**Fix.** It has each node compare itself with every peer first, and exits 3 for one that can't.

**Test.** `TestVerifyPassesNoNodeThatCannotCompareItself`.

**Cost.** A round of repair, or 3 s beside a node that is down.
