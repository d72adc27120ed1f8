# An emptied node voted a staying peer's map away

**Found by** a model tester of the fixes to membership, on real processes.

**How it showed.** With two nodes down, `remove --lost` of one undid a revocation and a longer retention that the other had.

**Cause.** An emptied node counted if any one unheard node was dropped.

**Fix.** It counts only if none stays. `remove --lost` takes several nodes, so that there is a way out.

**Test.** `TestAnEmptiedNodeOutvotesNoNodeThatStays`. It fails without the fix, and the tester's script no longer shows the bug.

**Cost, and what is left.** Two such nodes can't be replaced one by one, so [`replace` takes several](lost-zone-cannot-be-replaced-after-a-power-cut.md).
