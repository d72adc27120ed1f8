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

## A second reading of the judge

A model that wrote none of the above held each new allowance against the contract.

| Allowance | Verdict |
| --- | --- |
| A drift from a snapshot older than the capture (`beganApart`) | Stands. `fitsDamage` demands that the key was really wrong on that replica, or on two others. |
| Own hashes outvote a sound replica in late and merged rooms | Two others may convict, but it was too wide: two lives of one replica had two votes, and any late room passed. It now takes two replicas, and a voter with a merge or an uncaptured start. |
| A skip on the loader of a hole | Too wide: any replica of the lineage passed. It must have loaded the hole, and never apply the event. |
| No replica for a drift at an unchecked load, or between two loaders | Stands, by rules 7 and 13. |
| The same in a growing log | Stands. It doesn't ask whether the deciding record has been sent, which can hide a miss and no wrong answer. |
| `opensUnequal` | Too wide: it never checked that the drift follows an opening restore. |
| A lone wrong replica's unnamed drift is unhealed | Stands: no match has shown it equal. |
| `reducer` by records past a page | Stands: the reducer's trial may use later records, which overrides "later records can't refuse it". |
| `lasting` after `healed: null` | Stands: unequal ends must get a split that hasn't healed. |
| A skip or first drift refused for its empty start | Stands, since a guessed start never convicts. Tiny rooms are also asked with opening restores, and those must answer. |
| A drift with no replica is only a miss | Too wide: so was one that is no split at all. |
| Two refusals that differ are only a miss | Stands as a count. The contract forbids them, and they fail the test. |

The same reader found the judge too strict in these, and loosened it. **No one else has checked them.** `TestAnEarlyListingIsJudgedByWhatHasBeenSent`, `TestTheJudgeAcceptsADoubtOnlyWhereRecordsLeaveOne` and the twins try them, except that the fourth has only a specimen and the last has no test.

- An early listing names a loader's skip while its source's records are unsent. A late capture already could.
- An early listing posts a difference over a hole that has lasted 10 seconds, or that very skip as a suspect.
- An opening restore is outvoted by all the other openings, with no `from`.
- `fitsDamage` goes by what the showing event found, and not by what it left.
- `healed: null` where the merged events wrote the key, or no other log reaches the merge.
- `healed: null` where the wrong side has left, and a member has no record.

## What the campaign then found in the product

Each has a specimen in `internal/lab/truth/testdata`, or a pinned seed, that failed before its rule.

| Wrong answer | Cause, and rule |
| --- | --- |
| A swept room refused where an unswept one answered | A shortcut held that a late log's first value always makes a split. A skip can cancel it. The shortcut is deleted, so a log with no restore that lacks an origin's first event is read up to that key's first use. That wasn't timed. |
| Whole states that were never compared agreed once swept | "The sweeper has compared what is gone" now needs something to be gone. |
| The right reducer was called wrong | Failures count only on events where the replicas don't contradict each other. |
| `healed` went by the way of asking | It looked at where a round had ended. And haste now ends at an unknown healing. |
| A false skip in a late log | Refused if the log began with the event's mark, or is out of causal order. A first record after an unproved skip is a hint at a late start. |
| A false drift at a snapshot | Refused if a late log may have held it, if it is the first hash of a log that began with values, or if its named source is unread and may explain it. Nor does such a room agree. |
| A sound replica was outvoted at its opening | One that has yet to reach that cut hasn't voted. |
| Own hashes after a guessed restore were a second drift | They are put down to that restore. |
| A page that only a lone drift explains skipped the gate | It passes the same premises. |

Three shapes have no hint at all in a log with no opening restore: a skip whose only ancestor lies in the first 10 seconds, a value from an event that no log mentions, and whole states that begin unequal. Rule 15 says that such a log began empty, so they are named, with the second reading `late_start`. `TestASplitWithTheRecordsOfALateStartGivesBothReadings` plays both pasts of each. Refusing them wasn't tried.

`bench week` got 690 of 708 pages right on seed 7411, with 18 refused for lost records, 740 of 740 on seed 7412, and 742 of 742 on seed 7413. None was wrong or refused by the gate. The last run had every rule but the one on an unequal start with unsent sources.

What failed: doubting a log's first records only if some parent came 10 seconds late. The generator dates a record by its event, so no delay showed. And two rules passed their shrunk specimens while the whole rooms still failed, so run the seed again too.

## What still fails

**The goal was 20,000 new rooms with no wrong answer, and it wasn't reached.** Each room is asked in up to six aspects.

| Commit | Rooms | From seed | Wrong answers | Misses |
| --- | --- | --- | --- | --- |
| 5f848bc2 | 4,019 | 86000000 | 18 | 84 |
| 12bc9898, in four aspects | 4,020 | 95000000 | 9 | 32 |
| 3599a50f | 20,100 | 90000000 | 30 | 199 |
| 7cb8d98a | 20,100 | 97000000 | 35 | 238 |

Between the last two, about twenty small rules mended most of those 30 seeds, and the rate on new seeds didn't fall. Of the seeds below, 34 were wrong before those rules too, so the rest is a long tail. Mending seed by seed won't reach the goal.

Repeat a room with `go test ./internal/lab/truth -run 'TestNewRooms/^ASPECT$/^SCENARIO$' -rooms 1 -first SEED`. None of these has been traced, so some may be the judge's mistakes. A listing that lacks the culprit is only a miss.

| Aspect | What the judge says | Scenario and seed |
| --- | --- | --- |
| `late_with_none` | A false drift | `healthy_in_any_order_at_all` 97000134 |
| `late_with_none` | A false order | `many_faults` 97000040 |
| `late_with_none` | Agree on a late log with no hash | `one_fault_ragged` 97000211 |
| `late_with_none` | Agree, though they end unequal | `state_that_only_own_hashes_cover` 97000243 |
| `late_with_none` | Another answer unswept | `each_migrates_in_its_own_time` 97000292, `gaps_among_lives` 97000065 |
| `late_with_none` | Listing: a false skipped | `healthy_in_any_order_at_all` 97000276 |
| `late_with_none` | Listing: healed, though never equal again | `three_faults_on_one_key` 97000031 |
| `late_with_restores` | Another answer unswept | `a_fault_among_restarts` 97000177, `a_fault_in_a_whole_board` 97000090 |
| `late_with_restores` | Listing: healed, though never equal again | `a_run_of_skipped_events` 97000102 |
| `listed` | Early listing: a false drift | `a_fleet_that_deploys` 97000271 |
| `listed` | Listing: a drift in another place | `each_migrates_in_its_own_time` 97000281, `each_migrates_in_its_own_time_one_of_them_wrongly` 97000016 |
| `listed` | Listing: a sound loader is named for an odd one | `each_migrates_in_its_own_time_one_of_them_wrongly` 97000249 |
| `listed` | Listing: healed, though never equal again | `a_run_of_skipped_events` 97000065 |
| `listed` | Listing: it lacks the culprit | `one_bug_many_times` 97000206 |
| `listed` | Listing: not healed, though equal again | `many_faults` 97000092 |
| `merged` | Another answer swept | `state_that_only_own_hashes_cover` 97000235 |
| `merged` | Another answer unswept | `gaps_among_lives` 97000158, `one_bug_many_times` 97000086, `one_fault_ragged` 97000047, `one_key_drifts_on_most_replicas` 97000046 |
| `merged` | Healed, though never equal again | `a_fault_in_a_whole_board` 97000004 |
| `merged` | Listing: a false drift | `a_fault_among_lives` 97000245, `a_fault_on_a_board` 97000287 |
| `merged` | Listing: healed, though never equal again | `one_bug_many_times` 97000097, `three_faults_on_one_key` 97000090, `two_builds` 97000214 |
| `merged` | Listing: it lacks the culprit | `a_run_of_skipped_events` 97000030, `one_bug_many_times` 97000206 |
| `merged` | Listing: not healed, though equal again | `one_bug_many_times` 97000299 |
| `merged` | Listing: wrong keys for drift | `a_fleet_that_deploys` 97000285 |
| `whole` | A drift in another place | `each_migrates_in_its_own_time` 97000281 |
| `whole` | Agree on a late log with no hash | `one_fault_ragged` 97000077 |
| `whole` | Another answer swept as the logs grew | `a_run_of_skipped_events` 97000216 |
| `whole` | Not the earliest, after a skipped fault | `many_faults` 97000263 |

These older seeds still fail too:

- Another answer than the oracle's: [96000013 and 1103](bugs/answers-that-depend-on-the-way-of-asking.md).
- Probably the judge's mistakes, with no twin test to show it: [90000018, 90000254, 87600012, 90000107, 90000109, 90000053 and 95000059](bugs/split-of-a-source-or-a-late-start-is-named.md).
- A miss, where the sweeper doesn't list a lasting skip: `late_with_restores/a_run_of_skipped_events` 87500008 and 91000001.
