# A drained node that is off holds up a refill

**Open.** Found by the model that went through the leads on nodes, and shown again on real processes.

**How it shows.** Of four nodes, one is drained and switched off, and another is emptied. That one doesn't vote, and `status --wait` doesn't end. Rooms are still answered.

**Cause.** No map says that a drain has ended, so the emptied node can't tell that the other holds nothing.

**What was done.** `status` names the way out, which is `admin remove --lost`. Beside a refill that command noted a loss, and after [a later fix](loss-beside-a-removal-leaves-no-gap.md) every closed room was then refused as `gap`. It now notes none if each room has a home that has settled. `TestADrainedNodeThatHoldsUpARefillGoesWithNoLoss` failed without that.

**Not built.** A refill could do without a leaving node on that same ground. But that covers only records: the node may also be the other witness of a recorder on the roll, or of a vote. A wait that one command ends is the lesser harm.

**To see it:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/capture/node -run TestAnEmptiedNodeCatchesUpWhileADrainedOneIsOff`
