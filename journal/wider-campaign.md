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

## Results

The goal was 20,000 new rooms with no wrong answer. Each room is asked in up to six aspects.

| Commit | Rooms | From seed | Wrong answers | Misses |
| --- | --- | --- | --- | --- |
| 5f848bc2 | 4,019 | 86000000 | 18 | 84 |
| 12bc9898, in four aspects | 4,020 | 95000000 | 9 | 32 |
| 3599a50f | 20,100 | 90000000 | 30 | 199 |
| 7cb8d98a | 20,100 | 97000000 | 35 | 238 |
| 1a1985ca | 20,100 | 120000000 | 3 | 386 |

Between 3599a50f and 7cb8d98a, about twenty small rules mended most of those 30 seeds, and the rate on new seeds didn't fall. Mending seed by seed doesn't reach the goal.

What lowered it was to take one kind at a time, and make each claim wait for a proof: [healing](proofs-of-healing.md), [later splits](later-splits.md), [short cuts](short-cuts.md) and [a log's start](proving-a-start.md). Meanwhile the campaign ran without a pause on the newest commit. It found 30 wrong answers in its first 16,000 rooms, 34 in the next 41,500 and 14 in the last 42,000. [Short rooms](short-rooms.md) found further kinds faster.

The last two rows don't have the same judge. Some of the earlier answers were its mistakes, and [each change to it was read again](second-reading.md). Four of its checks were tightened just after 1a1985ca, and the run wasn't repeated. The price of the rules is in the misses, of which three in four are a needless `healed: null`.

Repeat a room with `go test ./internal/lab/truth -run 'TestNewRooms/^ASPECT$/^SCENARIO$' -rooms 1 -first SEED`.

### The run that reached the goal

The campaign then ran again on each newest commit, from seed 130000000, and every wrong answer was traced and ended while it ran.

| Commits | Seeds | Rooms | Wrong answers |
| --- | --- | --- | --- |
| dbc9d254 to 468cf489 | 130000000 to 130001079 | About 69,000 | 13, in 12 rooms |
| 468cf489 to acfafa5b | From 130001080 | 29,145 | 0 |

How much that says:

- The run was stopped because the goal was met, and the clean stretch spans several commits. Earlier clean stretches reached 13,000. So the rate has fallen, but there is no reason to think it zero: expect one or two in the next 20,000.
- Seven rooms, of this run and of those that were left from the last, were the judge's or the simulator's mistakes, and [those changes were read again](second-reading.md). One lets a healthy replica be named together with the reading `late_start`, as point 15 of the contract allows.
- Varying 17 of the specimens showed four more kinds that the campaign had not met, and small rooms of one of those a fifth. They were ended after this run, in [healing](proofs-of-healing.md), [a log's start](proving-a-start.md) and the links between lives. The 420 older specimens have not been varied.
- About one room in fifty is a miss, mostly a needless `healed: null`.
- Some batches of the first row were cut short, and two rooms passed the limit of three minutes on a starved machine. Alone they are right, in 24 and 34 CPU-s.

### The run after it

On 25dffde8, from seed 140000000, 20,100 rooms gave one wrong answer and 715 misses. In `whole`, `bad_restore` 140000217, a page names the right drift, with `healed: false` when swept as the logs grew, which is true, and `null` from the oracle. That room passed on b3d7f25b, so a later rule is the cause. One of the page's states descended from the other, so it was taken for both sides of the incident, and compared with itself. A lineage that is on one side alone now comes first, and the room is a specimen. The later rules have also nearly doubled the misses.

### The closing run

On 5edf2397, with the sieve's audit, 20,100 rooms from seed 150000000 gave three wrong answers and 651 misses. All three are in `whole`.

| Room | Fault | |
| --- | --- | --- |
| `each_migrates_in_its_own_time_one_of_them_wrongly` 150000041 | A false `order` | Ended: it is refused as `undecided`. |
| `each_migrates_in_its_own_time` 150000096 | Padding changed `healed`. | Ended. |
| `shared_faults_of_any_kind` 150000192 | Padding changes `lasting`. | [Ended later](bugs/echo-of-like-drifts-hangs-on-where-cuts-meet.md). |

After those fixes, on a loaded machine, `bench week --seed 9501` got 675 of 676 pages right with pod names, and as many with stable names. None was wrong. Its one miss was a page that was refused as `gap` with all its records saved, which wasn't traced.

## What the rules cost in time

`bench --events 2000000 --rooms 6000 --senders 40 --rate 200000 --duration 5s --queries 80`, alternately, three runs each on an idle machine of 32 cores:

| | cfadaba | 62b9b90e |
| --- | --- | --- |
| The question with the most replays, an `--until` | 759 to 834 ms | 1,146 to 1,291 ms |
| `agree` in a small room, median | 31 to 35 ms | 38 to 41 ms |
| ... the slowest of nine | 1,320 to 1,341 ms | 156 to 188 ms |
| Nodes' CPU-s per million records | 10.6 to 12.1 | 11.2 to 11.8 |
