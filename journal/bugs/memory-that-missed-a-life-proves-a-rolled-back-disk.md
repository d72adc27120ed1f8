# A machine's memory that missed a life proved a rolled-back disk

**Found by** a model tester, on real processes.

**How it showed.** With c down, a's volume is copied, and a goes back to eaa506e6. It saves a split with b, and both are killed. Then a starts on the copy and the new release, beside c. It votes at once, and `bisect` agrees.

**Cause,** by reading. `Wear.recall` trusts a memory of the disk's own generation, and the older program doesn't write one.

**Tried.** [One witness at a time](../proving-a-disk.md) ended it, and was undone: it stopped the cluster after ordinary restarts beside a dead node, which are this past's twins.

**Fix.** [Two witnesses must confirm a restart](../proving-a-disk.md#two-witnesses-for-an-answer). Otherwise the node votes as before, but tells readers the time for which its disk lay unused, and the peer that could confirm it. While that peer is absent, every reader takes the time as it takes a restore's, and refuses as `unavailable` what a lost run could change.

**Test.** `TestARestartThatOneWitnessAloneConfirmsHidesNoSplit` in `internal/capture/node`, which got `agree` before. `TestAnOrdinaryRestartBesideADeadNodeIsAnswered` and `TestAnUnconfirmedRestartCostsOnlyWhatItMayHide` hold the cost down.

**Cost, and what is left.** This past's twin, with no rollback, is refused too until the absent node returns or is given up. A rollback that misleads two witnesses at once [is open](rollback-that-misleads-two-witnesses.md), and has an ordinary restart for its twin.
