# A late run in the middle of a question crashed `bisect`

**Found by** a model tester of the core, on real processes, in 8 of 29 questions under one load.

**How it showed.** Replicas moved every two seconds among servers that were slow, killed or cut off, so earlier runs kept arriving after later ones. `bisect` ended with a nil pointer, and no report.

**Cause.** A question kept its head, but each read went by the client's newest view of the room, which any other look replaced. After a late run, the record where the head had a restore was an event. [An earlier fix](late-run-during-a-query-crashes-bisect.md) checked for that in one of the ten places that read a restore. The others crashed, or could take an event with an own hash for the restore.

**Fix.** A head carries its numbering, and a room's reads are made under it (`source.Under`). The cluster's client uses a newer view only if no record has moved in it. Otherwise it reads by the head's own view, since a run's stored records never change. If that fails too, or in a folder, the read fails with `ErrRearranged` and the question begins again. A refusal under a head that was so found outdated is tried once more, since the late run may be what it lacked. No reader has to check what it is given.

**Test.** `TestAReaderKeepsItsHeadsPositionsWhenALateRunMovesThem` got another event before the fix.

**Cost.** One comparison for each log and each new view, and no read.
