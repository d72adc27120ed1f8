# An enforced mode passed for an old disk

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** After the second run of a tool that sets only the modes which differ, a node waited for a dead peer.

**Cause.** The node set back the mode of `data.wear`, but not that of `data/owner`. So that run changed one alone, as a copy does.

**Fix.** It sets back both.

**Test.** `TestANodeWhoseModesHaveChangedDoesWithoutAPeer`. It fails without the fix, and the tester's script no longer shows the bug.

**Cost.** None. A change to `data.wear` alone still passes for a copy.
