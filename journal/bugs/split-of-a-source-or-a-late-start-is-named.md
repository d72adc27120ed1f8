# A split is named that may belong to a snapshot's source, or to a late start

Status: fixed

**Found by.** `TestNewRooms`, from seed 90000000. Each rule is a premise of the gate, so it can only refuse.

| Room | How it showed | Rule |
| --- | --- | --- |
| `merged/first_event` 90000013, `late_with_restores/a_fleet_that_deploys` 90000202 | A drift of own hashes alone, just after a restore whose recorded state differs from its guessed source's | `onlyOwnHashesDiffer` |
| `late_with_none/a_snapshot_that_is_spoiled_on_the_way` 90000276 | A drift with no key, held only against a late log that began as a copy of the drifted state | `noLateLogCopiedIt` |
| `late_with_none/all_migrate_one_snapshot` 90000295 | A loader was listed for the hole of a late log, to which its snapshot can't be linked | `noLateLogGaveTheHole` |
| `listed/parents_that_come_late_among_lives` 90000109, shrunk | A loader was listed for its source's hole, while the source's records were on their way | `holeAroseInTheLoad` |
| `late_with_none/healthy_in_any_order_at_all` 90000056 | A skip was listed of an event that came before the log, far ahead of its ancestors. A value cast doubt on one such event, but not on the others. | Two more hints at first, and then [proofs instead of hints](../proving-a-start.md) |
| `whole/one_bug_many_times` 90000126 | A duplicate was called the earliest. An ancestor's repeat was retained too, on a key that differed where retention begins. | `doubtMaskedRepeats` |

**What failed.** For 90000056, taking any skip's mark as a hint at a late start mended one shrunk room and not the whole one.
There the hint was known already, and the ancestor came more than 10 seconds into the log.

**Test.** `TestSpecimens` in `internal/lab/truth` has each room shrunk, and 90000056 in three forms. Each failed without its rule.

## Seeds that seemed the judge's mistakes

A second reader traced all seven. Six were, and one was also the product's. All pass.

| Room | Finding | Change | Test |
| --- | --- | --- | --- |
| `whole/a_fault_among_lives_in_a_small_room` 90000018, `whole/a_fleet_that_deploys` 90000254 | One of the page's states descends from the other by `from`, so they agree whatever the log began with. | `wasLoaded` takes a snapshot from past the page's position. | `TestALaterSnapshotVouchesForALateLogOnAPage` |
| `listed/one_key_drifts_on_most_replicas` 87600012 | Two replicas drift alike, and outvote the third on own hashes before any record gives the key. | The judge goes by what has been sent, and the report has the reading `shared_fault`. | Those of [the loaders' votes](../loaders.md) |
| The same, 90000107 | So it is at first. But a later listing still named the sound replica once the voters' own records showed their drift. **That was the product's mistake.** | `noVoterDrifted` | Its specimen |
| `listed/parents_that_come_late_among_lives` 90000109 | The source has no log yet, and the loader has held the hole past its grace. The judge allowed that only if the parent never came, which no record so far can say. | `loadsUnsent` | `TestAHoleInAnUnsentSnapshotIsJudgedAlikeWhetherOrNotItFills` |
| `late_with_none/parents_that_come_late_among_lives` 90000053 | The suspect fits the records. The judge counted one that only an uncaptured restore links to the lineage. | `checkSuspect` goes by the linked records. | `TestTwinsOfAnEventInAnUncapturedRestore` |
| `late_with_restores/two_builds` 95000059 | The late capture drops a restore's `from`, so it continues another log's last record, and that replica isn't in use. | `opensAtAnEnd` takes any restore of an uncaptured state. | `TestARestoreOfAnUncapturedStateMayContinueAnotherLog` |
