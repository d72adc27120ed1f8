# An interrupted removal stopped healing

**Found by** a model that read the fixes, and a model tester on real processes.

**How it showed.** After an interrupted `remove a --lost`, no node's rooms were ever taken over.

**Cause.** A healer may not complete such a change, and had no signed map that drops it, lest a node undo its own removal.

**Fix.** That map now comes with the proposal, as for a move. The node that is to go is neither sent it nor shown it.

**Tests.** `TestAHealerGivesUpNoNode`, which failed without the fix, and `TestNoNodeIsGivenTheFallbackOfItsOwnRemoval`.

**Cost.** A node that stays holds a map that undoes another's removal, until the next change outranks it.
