# A node that was stopped kept its records past the retention

**Found by** two model testers, one of an old and full cluster and one of the operator's tools.

**How it showed.** One node was down for over a retention. On its return `cat` printed records again that had expired, for as long as it had been down. It also held that much more on its disk.

**Cause.** A store counts a stop as a 16th of the retention at most, since the wall clock may have leapt. Nothing set that right afterwards, and readers show what any node still has.

**Fix.** Nodes tell each other their stores' clocks. Each notes how far the wall clock and each peer are ahead of its own. After a start it counts as much more of the stop as both the wall clock and some peer have gained, so two clocks must be wrong together to expire anything early. It does so only until it takes its first record, which would otherwise age too.

**It first lost records,** as a model tester showed on real processes. Nodes that were down, went back to v0.6 and were upgraded again found the leads from before the stop, which that release leaves alone. They aged its records by that stop, and deleted them early. Leads now count only if they fit the last readings of the two clocks, which every release stores. The same tester lost records by a kill just after a long stop, since the leads could reach the disk before the clock that had skipped. The index now gets that clock first.

**Cost.** One more flush of the index at a start. After a long stop, the replayed records become blocks before the node votes.

**What is left.** A stop of the whole cluster still counts for little, and so does one after which the node takes records before it hears a peer that ran through it. Expired records can be read until the first pass of expiry after its return.

**Tests.** Those in `internal/capture/node/long_stop_test.go`.
