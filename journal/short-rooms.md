# Hunting the last wrong answers in short rooms

## The problem

The campaign still gave about one wrong answer in 1,500 rooms, each of another kind. Nearly all shrank to a few events, so most of a room's cost bought nothing.

## The hunt

I ran the campaign with shorter rooms, and shrank each failure at once. [The change](../experiments/short-rooms/generator.patch) is only a patch, since pinned seeds must keep their rooms.

| Rooms | Scenarios | Result |
| --- | --- | --- |
| 14 to 43 events | All | One wrong answer in 6,700 rooms. I had expected the most here, but such rooms seldom hold two odd things. |
| 21 to 80 events | Those with restores, migrations, boards, whole states or several faults | 39 of 41,000 rooms got a wrong answer, as the rules below came in. The aspect `strangers` was left out. On up to six cores of a loaded machine, 1,640 rooms took one to two minutes. |

## What they assumed

| Assumption | Where it failed | Rule |
| --- | --- | --- |
| Hashes that add up have one key | A snapshot of unknown source lacked a hidden drift, and had a later key's change. | No key is put to a hidden drift across such a snapshot: `takeForUndoing`, `keepUndone`. |
| One position has one state | The source drifted between two snapshots, or after a merge. | The reading `source_drift`, and [later no name](bugs/a-sound-twin-convicts-a-loader.md). A merge is no check. |
| A faithful loader's next drift is its own | The snapshot's hash held it already. | No name after a check that the events don't explain: `mayBeInASnapshot`. |
| A restore with no `from` comes from a captured place | It came from before another log began, or a first opening was taken for a copy of a later restore. | `noUncapturedStateGaveIt`, and no such link. |
| A late log's records are of first deliveries, and each event leaves its mark | A repeat overwrote a descendant, or vouched for being behind by one. Both sides ignored an event. | Such records prove no ancestry, and values no lack of such an event. |
| A log with no opening restore began empty | It opened with a check of some state, or with a migrated snapshot, or rolled back past its first whole hash. | Each is a doubt. |
| A key that an event leaves out is known | Only a guessed source gave it, or nothing did and own hashes took the blame. | `assumedNoGuessedValue`, `premises_blind.go` |
| Own hashes that stay apart show their cause to last | Another key kept them apart. | They prove nothing of a key's drift. |
| A pair's sides have one order | They depend on the pass's rounds. | A cause is picked by its records. |
| Two snapshots at one cut have the same events | One was a restart that claimed its log's holes. | `noRestartClaimedItsHoles` |
| A difference with no source doesn't rank | It was a migration, before the split that was named. | `doubtUnsourcedLoads` |
| The last values or checks still differ | A healing or a resync had come since, and the sweeper paged. | Neither counts then. |
| Two payloads explain two outcomes | The whole state was lost, and one side had misapplied the event. It was an error. | `undecided` |

## What failed

- Naming no loader beside a sound snapshot from the same position is simpler than a second reading. But it gives up the name for a plainly spoiled load, which a test demands.
- Taking no restore for a check at the snapshot lost names in ordinary rooms. Only one that may be a merge is passed over.
- My first `partedSomeReplica` refused every cold drift that had healed, since such a drift is its own older difference.

## The judge's mistakes

Six reports were right, and the judge now accepts them. `changed_loads_test.go` and `unlinked_test.go` try both sides of each, five with twins.

## Cost

`bench week --seed 7521`, before the last five rules: all 730 pages were right with stable names. With pod names 725 were, and 5 were refused for lost records. Five of the rooms are in `testdata/missed`, which demands only that they get no wrong answer.

## What is left

The kinds kept coming at about the same rate, so this tail isn't exhausted. Each rule above was found by one to three rooms.
