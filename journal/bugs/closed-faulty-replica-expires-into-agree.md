# A faulty replica closed its log and expired, and the room then agreed

**Found by** a model tester of moving logs, on real processes.

**How it showed.** Of three replicas with no lists of members, one misapplied an event, stored its state and closed its log. The others went on for a retention. `bisect` then said `agree`, with only a note, while the faulty state waited to be loaded again.

**Cause.** A log that had ended and expired whole counted as a replica that had left. Neither a close nor expiry says that. The sweeper's listing forgot the split for the same reason.

**Fix.** Such a replica has left only if the lists drop it, or a restore names its last record. Otherwise the answer is narrowed, and says first whom it leaves out. The same holds for a closed log with only checks left and no match. The listing keeps the names of the replicas that differed when they were last compared (`Listing.Apart`), also across new marks, and an agreement without one of those is refused as `expired`. `--exhaustive` reads that too. It pages nobody.

**What else was weighed.** To refuse whenever such a replica may be in use needs no marks. But a room with no lists would then never agree again, once any replica had moved to a new name a retention ago. The expired log's last hash can't be compared either, since the others' hashes at those events are gone.

**Test.** `TestAClosedReplicaStillCountsOnceItHasExpired`.

**Cost.** Such rooms' answers have a longer headline. The refusal lasts until the replica returns, or a list drops it. Naming the others answers at once.

**What is open.** A room that no sweeper saw, or whose marks are lost, gets the narrowed `agree` and not the refusal. `TestOpenBugAFaultyReplicaThatExpiredUnsweptIsNoAgreement` is expected to fail. To refuse it without refusing healthy rooms takes a record of which replica went on from an expired log.

To refuse unless the marks say that a sweeper saw that replica was weighed, and not built. A healthy room's marks are deleted once it has wholly expired. If it has no lists and takes a new name at each load, it would then never agree again.

**Built since, and not kept.** With [a patch](../../experiments/refuse-the-unseen) for that, the open test passes. But all the healthy and healed rooms with no marks in this bug's own test are then refused too, and so is that of `TestAClosedLogWithNoRetainedEventNeedsNoMatch`. No reader can do better. A faulty closer and a sound one leave the nodes the same facts but for one hash, and no other hash at those events is left to hold it against. So every room with no lists would be refused once a replica had left it a retention ago, if it has no sweeper, or if the marks are of an earlier release.
