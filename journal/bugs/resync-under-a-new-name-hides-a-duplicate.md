# A resync under a new name hides a duplicate

**Status: fixed.** Found by a model tester of this round's fixes, as a lead. Another showed it with the real program on a local folder.

**How it shows.** Two replicas apply an event twice. The third has applied it once and is one event behind. It resyncs from one of them under a new name, and `members` drops the old one. `bisect` then agrees. It names the duplicate if there is no list, if only one repeats, or if the new name first loads the old one's state.

**Cause.** Against several repeaters, an abandoned lineage [speaks only if its own log goes on](second-repeater-hides-a-duplicate.md) to load the repeat.

But for their times, these are the records of a replica that left before a repeat that all applied, and of a newcomer. Letting every abandoned lineage speak [split such rooms](repeat-that-all-apply-splits-after-any-failover.md).

**Fix.** A run now [stores where each list was given](../where-a-list-was-given.md). The lineage speaks if each repeater still listed its replica at the repeat.

**The rest.** Where no list dated the leaving, as below level 3 or if the only list never had that replica, the room still agreed. A model reviewer found that by reading the test. `agree/repeats.go` now refuses it as `undecided`, unless each such lineage went on to a repeat or had been dropped before one. That costs the `agree` of a room whose replicas all repeat an event after one has left undated. In a census of 3,039 generated rooms it lost none of the 5,096 answers about rooms that follow the manual.

**Tests.** `TestAResyncUnderANewNameHidesNoDuplicate`, which failed before, and `TestAListShowsWhetherAReplicaHadLeftBeforeARepeat`, which plays both pasts on a cluster.
