# A drained node that was off held up a refill

**Found by** the model that went through the leads on nodes, and shown again on real processes.

**How it showed.** Of four nodes, one was drained and switched off, and another was emptied. That one didn't vote. Rooms were still answered.

**Cause.** No map said that a drain had ended, so the emptied node couldn't tell that the other held nothing.

**Fix.** From level 4, `admin drain` ends by marking the node `drained` in the map, on the evidence on which `remove` would drop it. Any change that lets it take records again drops the mark. A refill does without such a node. It is no lone witness of a vote either: it only breaks ties, among three or more active nodes, so every quorum has another of those.

**Test.** `TestAnEmptiedNodeCatchesUpWhileADrainedOneIsOff` in `internal/capture/node`, which was expected to fail, and `TestAMapSaysThatADrainHasEndedUntilTheNodeMayTakeRecordsAgain` in `internal/cluster/membership`.

**Cost, and what is left.** One more change of the map. A drain that was interrupted, or that ended before the upgrade, has to be run again for the mark. The cluster isn't whole while any of its nodes is off, so `status --wait` still waits. `admin remove --lost` ends that, and [notes no loss](loss-beside-a-removal-leaves-no-gap.md).
