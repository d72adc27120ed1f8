# Recovery passed over a copied block that it couldn't read

**Found by** the model that extended the fault simulation, by reading. Another showed it in a test.

**How it showed.** After a crash and a read error, a store lacked records that it had fetched from a peer, and didn't know it. Its node would have voted without them.

**Cause.** Such a block was taken for an expired one.

**Fix.** Unless it was deleted or erased, it counts as a lost commit, so the node refills before it votes.

**Test.** `TestAnImportThatRecoveryCannotReadIsALostCommit`, which failed without the fix.

**Cost.** That start needs all the node's peers.
