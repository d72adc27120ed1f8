# Who is named when a snapshot passes between replicas

**The problem.** A restore that isn't its source's state was always a `drift` of the loader, and a skip always belonged to the first log that went on without the event. Plain use broke both:

- A new build migrates each snapshot that it loads. All loaders then drift, the drift never healed, and it hid every later fault.
- If one loader migrated wrongly, the first by name or by cut was named.
- A joiner loaded a snapshot while a parent was late, and never got it. Its source was said to have skipped an event that its log holds.
- A replica that was still fetching its snapshot counted as the empty state, and a healthy room was posted as split.

## The rules

| Rule | Code in `internal/debug/verdict` | Test |
| --- | --- | --- |
| A log with no record has no state. It isn't compared, isn't behind, and isn't a possible source. | `newcomers.go` | `TestALogWithNoRecordIsNotCompared` |
| A replica that has only loaded the snapshot is behind. In a live room, `disjoint` and a member with no log wait 10 s. | `newcomers.go` | `TestAQueryOfARunningRoomWaitsForANewcomer` |
| An opening snapshot gets one answer whether its cut is empty or not. | `cold.go` | `TestADriftAfterEqualHashesGetsOneAnswerWhateverTheirCut` |
| A change that all replicas in use have made has healed. | `loads.go` | `TestAMigrationThatAllShareHealsOnceTheOldBuildHasLeft` |
| Snapshots take no side between loaders that both changed theirs and came to differ. It takes two others to name one. | `loaders.go` | `TestOfLoadersThatMigrateOnlyTheOddOneIsNamed` |
| A loader is named only if its source's own records show that the snapshot was sound, and no copy without `from` may have come first. | `snapshots.go` | `TestADriftBeforeAnUncheckedSnapshotHasTheRecordsOfOneWithIt` |
| A skip is named on the first replica of its lineage that never applies the event. | `snapshots.go` | `TestASourceIsNotSaidToSkipWhatOnlyItsJoinerLacks` |
| A guessed source is replayed whether or not a third log exists, also for a whole state. | `loaded.go`, `unwatched.go` | `TestAFaultThatOnlyOneLogHoldsIsNoDriftOfALaterLog` |

## Migrations: what was tried

The measure is `-run 'OnlyTheOdd|AMigrationThat' -deployments N`. It varies the loaders' order and moments, whose snapshots they load, listed and hashed restores, whole states, checks and `from`. Each room is asked unswept, swept, by the oracle, from an export, by pages and in the listing.

| Design | Result |
| --- | --- |
| Turn two loads of one snapshot into an unequal start | Mended all 36 that were wrong of 192 generated migrations. With a later snapshot the sound loader was still named, as the earliest. |
| Call a migration shared if the drifts add the same to the hash | Failed where events change the key between two loads, and where one restore lists its state and another gives a hash. |
| Take the judge's drifts at restores for the loads, and let them vote | 44 failures in 400 seeds. The judge has no drift for a load that all compared lineages share, and shows part of a hashed one at a later event or in a copy's listing. |
| Read the loads from the records: a restore whose hash isn't its source's | 11 in 400 |
| The same, with the faults below mended | 1 in 12,000. It was a vote that depended on the sweeper's links, and is mended too. |

The test found older faults on the way:

- Two restores that first gave a key were taken for the starts of their logs, and a third replica was named at position 0.
- A hashed restore that changed two keys, of which an event later showed one, counted that one twice. Equal replicas then never healed.
- A restore with no `from` started blind if another replica had restored and checked at the same cut, and came later by name.
- Two loaders' drifts could each be traced to the other, in a circle.

The campaign found more. A replica's own later restore voted against it. Two loaders of a late log with no hash agreed though their hashes differed. Own hashes at a changed restore were a second drift. A loader that migrated before any event was outvoted as an unequal start, and one that was behind its rival's load was named. A drift got a key from a guessed source. And a capture that began inside a rolling migration was refused.

## The `misapplied` that was named as a `drift`

The replay of a guessed source ran only if that was the room's only log by then, and never for a whole state. A third replica that was behind, or wrong alike, turned it off. In 200 rooms of that shape, 131 gave a drift, 12 of them with the sound replica's name. The condition saved nothing, since the vote replays that source anyway.

## Choices

- **A source with no check.** The simple rule names no replica whenever there is no check at the snapshot. But the source's next use of the key, or its next clean check, decides it just as well, so those count. The price is a scan of the source up to that record, only for such a drift.
- **Loaders that all migrate alike** are still a named, healed drift: the restore isn't the state that it claims, and no other load contradicts it.
- **While a replica with the old build is in use,** the first migration is the earliest split that lasts, so the room's report gives that, with no replica. Naming the odd loader in its place would pass over any fault between the two. The listing names it, and so does a query of the loaders alone.

## Votes

Two replicas that shared a wrong snapshot or migration outvoted a sound one. Each of the four votes (on a start, an own hash, a load and a guessed source) took two names for two witnesses, unless a record showed otherwise. That burden is turned round. The tests are in `votes_test.go`, and each failed before.

| Vote | A voice takes |
| --- | --- |
| On a start | An opening restore at the empty cut, as does being outvoted. Equal snapshots from later on may be copies of one, and the start of a log with no restore is a guess. |
| On a load | A `from`. The odd loader's own source must be no guess either. |
| Against a guessed source | Records that go back to the room's start, also for that source. This replaced three special cases. |
| On an own hash | No changed load since the hashes were equal. Two replicas that had migrated outvoted one that had yet to. |

A restore is also held against its source's check, where there is one. A loader that had drifted before was taken for no loader, so its rival was named.

No count of voices rules out that all the others went wrong alike, each by itself. Naming nobody would end that, but the contract demands a name for three opening restores, and for three own hashes. So each drift that a vote names has the second reading `shared_fault`, and `TestAnOutvotedReplicaHasTheRecordsOfTheOnlySoundOne` plays both pasts.

The price is a name: an odd loader with no `from`, and a wrong opening restore in a late capture or beside logs with no restore, are drifts with no replica. One at another cut than the others' is refused as `earlier`. Own hashes that last differed after a changed load are refused as `undecided`. Two specimens are so missed, in `testdata/missed`.

With these rules and that of cold drifts, one run of `bench week --seed 57` got no page wrong, and refused none whose records were saved. Of 747 pages, all were right with stable names, and 730 with pod names.

## Cost

The only new refusal is `disjoint`, where fewer than two replicas have a record. One run of `bench week --seed 57`, on a loaded machine:

| Names | Pages | Right | Wrong | Refused with all records saved | Refused with records lost |
| --- | --- | --- | --- | --- | --- |
| Stable | 747 | 747 | 0 | 0 | 0 |
| Pods | 747 | 728 | 0 | 0 | 19 |

A drift now reads each restore between its two records, and loads are compared in pairs. Neither was timed with thousands of loads.
