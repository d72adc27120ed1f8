# A fork at the edge of retention comes and goes

Status: fixed; the residue is a limit

**Found by** the fault simulation: seed 100053437 fails about one run in ten, also on 34e9928.

**How it showed.** A forked log read as whole, since the fork had expired. A moment later the room was refused as `chain`.

**Cause.** Nodes expire records at different moments, and readers get as much as any node that answers can still serve. Both answers are true of the range that they name, but which one comes depends on who answers.

**Fix.** While all homes answer within half a second, [a reader now waits for them](verdict-flips-while-one-node-keeps-expired-records.md), and the answer stays the same.

**Residue.** It still changes when the one home that keeps the fork is down or cut off. No fix is possible for readers that do without a node. Nodes can't expire at one instant, so there is a time when one of three has, and a time when two have. Whatever a reader makes of one answer of each kind, in one of those times another pair of nodes gives it the other answer. `TestNoReaderCanTellWhatASilentNodeHasExpired` plays both pasts. Going by the node that has expired most would only move that time, and let one wrong clock hide acknowledged records. Both answers are true of the range that they name.

**[Rule](../unheard-runs.md).** An answer covers the range that it names, and where retention begins may depend on who answers.
