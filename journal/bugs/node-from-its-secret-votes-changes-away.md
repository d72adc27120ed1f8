# An emptied node voted changes away

**Found by** a model tester, on real processes.

**How it showed.** An emptied node and a stale one chose a map that undid a revocation and a longer retention.

**Cause.** A vote asked nothing about the node's standing.

**Fix.** `Map.KnowNewest` takes a quorum of ready nodes, or all. Another node counts only for dropping one that is down.

**Test.** `TestAnEmptiedNodeVotesOnlyBesideAllOthersOrToDropOneThatIsDown`. It wasn't run without the fix. The tester's script no longer shows the bug.

**Cost, and what is left.** With one of three nodes down and one catching up, changes are refused.
