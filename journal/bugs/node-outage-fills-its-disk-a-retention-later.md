# A node's outage filled its disk a retention later

**Found by.** A model tester of the store.

**How it showed.** A node that had been stopped during 400 short runs grew from 2 MB to 285 MB when they came due.

**Cause.** A stop counts for little on a node's clock, while what it then copies keeps its true age. So its older
records passed for a late tail, and the block after them was copied once for each run.

**Fix.** That of [the late tail](late-tail-copies-a-merged-block-for-each-run.md): each block is copied once.

**Test.** `TestALateTailHasEachBlockAfterItCopiedOnce`. It failed before the fix, and the tester's script now
passes.

**Cost and what is left.** The node still keeps the outage's records until its older ones are due by its own clock.
That takes one copy of them, in place of the original.
