# A recorder with a revoked credential kept a dead spool from a sound one

**Found by** a model tester of the journal's suspicions (H25).

**How it showed.** A killed recorder's records stayed unsent for as long as an idle, revoked neighbour ran.

**Cause.** A recorder locked the folder's orphans at its start, before any node had accepted it.

**Fix.** It locks one only once the nodes have answered its vouches. That covers one that is cut off too.

**Test.** `TestARecorderThatNoNodeAcceptsLeavesADeadSpoolToOthers` failed three times of three without the fix.

**Cost.** A dead spool's first records leave one round trip later.

**A later fix.** One that is revoked while it sends a dead spool lets go within 2 s. `TestARecorderThatIsRevokedWhileItSendsADeadSpoolLetsGo` fails without that. One that is only cut off, or whose credential has expired by some clock, keeps the lock, since it may yet send more.
