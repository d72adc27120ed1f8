# Status called all nodes down for an ended credential

**Found by** a model tester, on real processes.

**How it showed.** It exited 3, and `--wait` never ended.

**Cause.** Any error of a call counted as a node that is down.

**Fix.** A denial ends `status`, `verify` and `seal` as an error.

**Test.** `TestADeniedCredentialIsNoOutage`. It fails without the fix, and the tester's script no longer shows the bug.

**Cost, and what is left.** None.
