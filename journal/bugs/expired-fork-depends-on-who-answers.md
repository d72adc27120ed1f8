# A fork at the edge of retention comes and goes

Status: open

**Found by** the fault simulation: seed 100053437 fails about one run in ten, also on 34e9928.

**How it showed.** A forked log read as whole, since the fork had expired. A moment later the room was refused as `chain`.

**Cause.** Nodes expire records at different moments, and readers get as much as any node that answers can still serve. Both answers are true of the range that they name, but which one comes depends on who answers.

**Fix.** None was tried. Going by the node that has expired most would let one wrong clock hide acknowledged records. It ends when the last node has expired the fork.

**Expected to fail.** `TestOpenBugAForkThatHasExpiredOnSomeNodesComesAndGoes` in `internal/capture/node`.
