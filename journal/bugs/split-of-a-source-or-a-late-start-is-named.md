# A split is named that may belong to a snapshot's source, or to a late start

Status: fixed

**Found by.** `TestNewRooms`, from seed 90000000. Each rule is a premise of the gate, so it can only refuse.

| Room | How it showed | Rule |
| --- | --- | --- |
| `merged/first_event` 90000013, `late_with_restores/a_fleet_that_deploys` 90000202 | A drift of own hashes alone, just after a restore whose recorded state differs from its guessed source's | `onlyOwnHashesDiffer` |
| `late_with_none/a_snapshot_that_is_spoiled_on_the_way` 90000276 | A drift with no key, held only against a late log that began as a copy of the drifted state | `noLateLogCopiedIt` |
| `late_with_none/all_migrate_one_snapshot` 90000295 | A loader was listed for the hole of a late log, to which its snapshot can't be linked | `noLateLogGaveTheHole` |
| `listed/parents_that_come_late_among_lives` 90000109, shrunk | A loader was listed for its source's hole, while the source's records were on their way | `holeAroseInTheLoad` |
| `late_with_none/healthy_in_any_order_at_all` 90000056 | A skip was listed of an event that came before the log, far ahead of its ancestors. A value cast doubt on one such event, but not on the others. | `beganWithoutTheirMarks`; `opensAfterAnUnprovedSkip` takes any log's first record as a hint |
| `whole/one_bug_many_times` 90000126 | A duplicate was called the earliest. An ancestor's repeat was retained too, on a key that differed where retention begins. | `doubtMaskedRepeats` |

**What failed.** For 90000056, taking any skip's mark as a hint at a late start mended one shrunk room and not the whole one.
There the hint was known already, and the ancestor came more than 10 seconds into the log.

**Test.** `TestSpecimens` in `internal/lab/truth` has each room shrunk, and 90000056 in three forms. Each failed without its rule.

## Seeds that still fail

In these the answer seems to follow the contract, and the generator's judge doesn't. The judge is unchanged.
Each reading is from the shrunk room, but for 90000109, and none has a test that plays both pasts.

| Room | Reading |
| --- | --- |
| `whole/a_fault_among_lives_in_a_small_room` 90000018, `whole/a_fleet_that_deploys` 90000254 | One of the page's states descends from the other by `from`, so they agree whatever the log began with. `wasLoaded` overlooks a snapshot that was taken after the page's position. |
| `listed/one_key_drifts_on_most_replicas` 87600012, 90000107 | Two replicas drift alike, and outvote the third on own hashes before any record gives the key. The judge allows such a vote only if the whole logs never give it, and doesn't go by what had been sent. |
| `listed/parents_that_come_late_among_lives` 90000109 | The source has no log yet, and the loader has held the hole past its grace. `loadedAnUnsentHole` is meant to allow that. |
| `late_with_none/parents_that_come_late_among_lives` 90000053 | The suspect fits the records. `checkSuspect` counts a record that only an uncaptured restore links to the lineage. |
| `late_with_restores/two_builds` 95000059 | The late capture drops a restore's `from`, so it continues another log's last record, and that replica isn't in use. The judge still goes by the `from`. |
