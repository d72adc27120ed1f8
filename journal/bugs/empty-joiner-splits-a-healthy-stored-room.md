# An empty joiner split a healthy stored room

**Found by** a model tester of this round's fixes.

**How it showed.** Two replicas began from a stored state with no restore. A third opened empty and loaded a snapshot, and the first was named for a drift.

**Cause.** Any restore of the empty state was taken for proof that the room had no stored state.

**Fix.** One that is replaced before any other record proves nothing.

**Test.** `TestAJoinerThatOpensEmptyAndLoadsRulesOutNoStoredState`. It fails without the fix. The tester's script passes.

**Cost and what is left.** A real drift there is refused until a peer's record shows it.
