# A recorder with a revoked credential kept a dead spool from a sound one

**Found by** a model tester of the journal's suspicions (H25).

**How it showed.** A killed recorder's records stayed unsent for as long as an idle, revoked neighbour ran.

**Cause.** A recorder locked the folder's orphans at its start, before any node had accepted it.

**Fix.** It locks one only once the nodes have answered its vouches. That covers one that is cut off too.

**Test.** `TestARecorderThatNoNodeAcceptsLeavesADeadSpoolToOthers` failed three times of three without the fix.

**Cost.** A dead spool's first records leave one round trip later.

**Not done.** A recorder that is revoked while it sends a dead spool keeps the lock until it stops.

**To see what is open:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/capture/node -run 'TestARecorderThatIsRevokedWhileItSendsADeadSpoolLetsGo'`
