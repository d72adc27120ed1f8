# Verify passed an empty node

**Found by** a model tester, on real processes.

**How it showed.** It exited 0 while a node had yet to refill.

**Cause.** It looked only at damage.

**Fix.** A node that isn't ready and settled is named, and the exit code is 3.

**Test.** `TestVerifyPassesNoNodeThatHasYetToRefill`, which fails without the fix. The tester's script no longer shows the bug.

**Cost, and what is left.** It exits 3 while rooms move.
