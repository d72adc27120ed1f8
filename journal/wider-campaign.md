# The wider campaign

## The problem

`TestCampaign` passed 25,196 rooms on cfadaba. Testers then found wrong answers there that take only plain use: a healthy room posted as a drift while a replica fetches its snapshot, a shared migration that never heals, and `agree` over a lasting split in a late capture.

The generator had no log without records, no restore at the empty cut and no migration. It left out the late captures that it couldn't decide. Its judge excused the false `agree`, and never saw a sweeper's listing.

## Options

| Option | Outcome |
| --- | --- |
| Keep the prototype's census, which writes each answer to a file for comparing two builds | It priced the gate on 6,099 rooms, but asserts nothing. Deleted. |
| Draw the new starts inside `TestCampaign` | Every pinned seed would become another room. Not built. |
| Model a stored state as an event that wasn't captured | It would get the late captures' weaker judge, and no pages, bounds or exports. Not built. |
| A new act, `sim.Open`, four scenarios of migrations, and one test that puts each room through six aspects | Chosen: `TestNewRooms`. |

A mistake is either a wrong answer or a miss, which says nothing untrue. Misses are needless refusals, a needless `healed: null`, a culprit that isn't listed, and two ways of asking that both refuse, in other words. A miss doesn't end a room's trial, so it can't hide a wrong answer behind it. Both fail the test.

The strangers are a source with a roll, on a fake clock. That judges which answers a silence refuses. How long real nodes take is left to the fault simulation.

## What it finds in cfadaba

The two lab packages were copied onto cfadaba, with a shim for `suspect` and the third value of `healed`. The strangers were left out, since that commit has no muster. `-rooms 10 -first 80000000` gives 669 rooms.

| Bug | Class, and aspect | Rooms | Example |
| --- | --- | --- | --- |
| A blank log is taken for the empty state | `a false drift`, in `whole` | 39 | `healthy_lives` 80000003 |
| The same, as a post | `a false drift`, in `listed` | 41 | |
| A shared migration never heals | `not healed, though all have migrated`, in `whole` | 5 | `all_migrate_one_snapshot` 80000001 |
| A sound loader is named | `a sound loader is named for an odd one`, in `whole` | 11 | |
| A late capture agrees over a lasting split | `agree, though they end unequal`, in `late_with_none` | 28 | `merge_bug_here_and_there` 80000006 |
| It agrees with no proof | `agree on a late log with no hash` | 184 | |
| It names a healthy replica | `a false skipped` | 10 | |

All 116 false drifts that the run printed are in rooms with a blank log.

## The judge

The prototypes had loosened it in three places.

| The prototype passed | It now passes |
| --- | --- |
| Any `earlier` in a room with a late log, and any refusal with a suspect once a start is lost | `earlier` while a late log lacks a hash at common events, or a fault leaves the records of another start. Hashed, sound late logs must agree. |
| Any `undecided` in a room with no `from` | A suspected skip or duplicate, where a kept restore's source is unknown |
| Any `healed: null` | Only where a lost start, a merge, a wrong restore or a bare hash hides the healing |

The fourth change stays: `expired` with a healed lead, while a replica in use lacks events that another has lost.

These allowances went, since a rule gives a true answer in their place:

- `agree`, or "all healed", over unequal ends in a late capture (`precedingHides`, and parts of `lossHides` and `passesForBehind`). It stays only if no record of the room shows a late start.
- `healed: false` for a split that had healed out of sight (`precedesCapture`, `precedesMerge`, `restoresFromLost`, `unnamed`).
- Naming the loader of a snapshot whose source gave no hash.

These came, each by the contract:

- A skip or a first drift is refused if it leaves the records of one more event before the log began.
- A drift names no replica between two loaders that changed a key, or at a load with no check at its source.
- A skip is named on the loader of a hole that its source went on to fill.
- A page may be refused as `reducer` by records past it.

## What I had wrong

- The judge knew a drift only if one of the story's own records showed it, and an old snapshot only at a log's opening. So it rejected true reports of replicas that start unequal, or that two others outvote. That explained 13 of the old open leads' seeds.
- I took an empty restore for proof of a start. With ancestors that no log holds, the contract calls that log late.
- I read a listing after one idle visit, and saw three splits go unlisted. The sweeper had asked to be called again.
- My roll call always waited, so every refusal of a closed room looked slow. Only real nodes can show that time.

## What still fails

The goal was 20,000 new rooms with no wrong answer, and it wasn't reached. Some 16,000 rooms ran while the rules were being finished, in batches of 1,340. The first had 59 wrong answers, and the last 11. Most were listings that said equal replicas differ.

On 5f848bc2, `-rooms 60 -first 86000000` gave this. A time limit cut the strangers' last quarter short.

| Aspect | Rooms | Wrong answers | Misses |
| --- | --- | --- | --- |
| `whole` | 4,019 | 0 | 18 |
| `listed` | 4,019 | 0 | 6 |
| `strangers` | 3,014 | 0 | 0 |
| `late_with_restores` | 4,019 | 1 | 1 |
| `late_with_none` | 4,019 | 10 | 16 |
| `merged` | 3,391 | 7 | 43 |

Of the 84 misses, 54 are a needless `healed: null`, 24 two refusals that differ, and 5 needless refusals.

Repeat a room with `go test ./internal/lab/truth -run 'TestNewRooms/^ASPECT$/^SCENARIO$' -rooms 1 -first SEED`. These 18 haven't been traced, so some may be the judge's mistakes.

| Aspect | What is wrong | Scenario and seed |
| --- | --- | --- |
| `late_with_none` | A false skip is listed | `healthy_in_any_order_at_all` 86000011 |
| | Healed, though it isn't | `a_bug_that_comes_back_after_restores` 86000028, `one_bug_many_times` 86000022 |
| | Not healed, though it is | `gaps_among_lives` 86000057, `two_errors_cancel` 86000031 |
| | It depends on the way of asking | `a_fault_among_restarts` 86000057, `shared_faults_of_any_kind` 86000059, `two_faults_ancestral` 86000023 and 86000043, `a_fleet_that_deploys` 86000052 |
| `late_with_restores` | Not healed, though it is | `a_snapshot_that_is_spoiled_on_the_way` 86000008 |
| `merged` | Listed as healed, though it isn't | `a_bug_that_comes_back_after_restores` 86000008, `a_run_that_is_applied_again` 86000012 and 86000037, `three_faults_on_one_key` 86000015 |
| | Not healed, though it is | `parents_that_come_late_among_lives` 86000046 |
| | It depends on the way of asking | `a_fault_among_lives` 86000052, `a_fault_among_lives_in_a_small_room` 86000017 |

These failed on earlier commits. No fix for them is known, and they weren't run again.

| Aspect or test | What is wrong | Scenario and seed |
| --- | --- | --- |
| `whole` | A shared migration isn't healed once one loader's restore has expired | `all_migrate_one_snapshot` 82000804 |
| `listed` | The right reducer is called wrong after three misapplied events, or those are listed as `disputed` | `one_bug_many_times` 80000316, `a_bug_that_comes_back_after_restores` 82000813 |
| | `witnessed` stays false after a witness has come | `a_fleet_that_deploys` 82000310 |
| | While a restore's source has yet to arrive, its loader is named for a skip, or a misapplied event is listed as a drift | `a_fleet_that_deploys` 82000511, `each_migrates_in_its_own_time` 82000614 |
| `late_with_restores` | Healthy whole states agree only once they are swept | `a_healthy_whole_state` 82000508 |
| `TestLateCaptures` | A false drift on a named replica | `a_fleet_that_deploys` 32000004 |
| | The oracle refuses, where a query names an `order` | `a_fault_in_a_whole_state` 1103 |
