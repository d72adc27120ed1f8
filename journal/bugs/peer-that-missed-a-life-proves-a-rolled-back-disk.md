# A peer that missed a life proved a rolled-back disk

**Found by** the model that fixed [a wider bug](rolled-back-volume-hides-a-saved-split.md).

**How it showed.** Node c hears a stop, and is cut off. In its next life a saves records with b. Then b dies, a reboots on its volume from before that life, and c's link returns. The log reads as closed without those records.

**Cause,** by reading. The stop that c heard is the last that the disk knows of, and the reboot has cleared the only other witness.

**Tried.** [One witness at a time](../proving-a-disk.md) ended it, and was undone: it stopped the cluster after ordinary restarts beside a dead node, which are this past's twins.

**Fix.** [Two witnesses must confirm a restart](../proving-a-disk.md#two-witnesses-for-an-answer). Otherwise the node votes as before, but tells readers the time for which its disk lay unused, and the peer that could confirm it. While that peer is absent, every reader takes the time as it takes a restore's, and refuses as `unavailable` what a lost run could change.

**Test.** `TestARestartThatOneWitnessAloneConfirmsHidesNoSplit` in `internal/capture/node`, which got `agree` before. `TestAnOrdinaryRestartBesideADeadNodeIsAnswered` and `TestAnUnconfirmedRestartCostsOnlyWhatItMayHide` hold the cost down.

**Cost, and what is left.** This past's twin, with no rollback, is refused too until the absent node returns or is given up. A rollback that misleads two witnesses at once [is open](rollback-that-misleads-two-witnesses.md), and has an ordinary restart for its twin.
