# The oracle, and what it caught

## The problem

"The earliest split" has many right answers in some rooms and exactly one in others, and the debugger finds it through windows, marks and constructed cuts. A test that only looks for the planted fault can't judge a room with two faults, a bound, or a fault that had no effect.

## The design

The oracle checks a report rather than producing one. Listing every acceptable verdict was my first plan, but a merge bug on a hot key has thousands of acceptable pairs. So it lists the splits that can't go unreported, and tests a reported `order` pair on demand.

Every fact is no, maybe or yes. Nobody can say what a bug would have done from another input, so a constructed cut that needs that is "maybe", and the report may go either way. `docs/testing.md` lists where that happens.

It was written before the debugger existed, and first held to the generator's truth: 17,000 rooms. That found one mistake in each. The truth placed a duplicate by its original, and the oracle took any two hidden drifts for the same one. I read the debugger only afterwards, to fix it.

## What it caught

The first debugger failed about 30 of 2,040 rooms, counting at most three for each scenario. None was healthy, and nearly all had a bound, a restore or a second fault.

| Mistake | Found by |
| --- | --- |
| The search for the earliest split never ended: skips made its order circular | Many faults |
| `agree` after retention, with the replicas still different | Any lasting fault, expired |
| A healthy restore blamed for a later drift, or for one on a lagging replica | Lives |
| A check blamed for the trace that an overwritten drift leaves in the running hash | Lives |
| A drift that only a harmless repeat found was missed | One fault |
| A harmless repeat at a window's edge hid an `order` split | A merge bug |
| A skip implied only by other skips was ranked after its descendants, or placed after `--since` | A run of skips |
| `reducer` refused where a drift lay just past a window | Many faults |
| Two replicas that repeat an event alike were a split, once the sweep resumed between them | Shared faults |
| `healed` judged on one pair, or not after a rollback brought the damage back | Several |

Windows of 8 events did much of the work: they put an edge next to everything. One of my own fixes, to the rank of skips, broke six rooms that had passed. Only running the same seeds again showed it.

## Where the oracle was wrong

Each of these made it accept more, so each is here with its reason.

- It demanded a verdict on values that only a peer's snapshot implies, and took a restart for the end of the range.
- It rejected a restore as the culprit where the damage came from a replica that wasn't compared.
- It demanded positions and a check's keys that had expired, and a comparison of replicas that retention leaves with no common cut.
- It ranked a drift that a repeat found by the repeated event, which may be far older.
- It demanded a drift that a check had shown before `--since`.
- It called a split healed though the same event, with another partner or on the other replica, still leaves the key different.
- It called a skip a split where the other replica had ignored the event too, and two different drifts alike.
- It checked `healed` under `--quick`. Bisection doesn't follow the damage, so there `healed: false` can be wrong.

It also became stricter: a drift's keys, `healed` between every two replicas, and a refusal where a lasting split has expired.

## The big run

`go test ./internal/verdict -run TestAgainstOracle -rooms 2640 -first 100000`: 38 scenarios, 100,320 rooms on seeds not used before, up to seven queries each. It took 28 minutes and 156 CPU-minutes on a shared machine.

At `42a5f38`, 68 rooms failed, in 12 scenarios. The other 26 passed in full, the healthy ones and "one fault" among them. After more fixes I ran those 12 again (at `7099f66`, and three of them at `711c619`), and **43 still fail**. The 26 were not run again in full. The target was none.

| Rooms | What is wrong | Repeat with |
| --- | --- | --- |
| 5 | `agree`, though there is a split: a drift that a rollback undid, a drift that leaves the last cut unknown after retention, or one bug on all replicas at `--until` | `a_fault_among_lives` 100205, `very_hot_key_ragged` 101394, `shared_faults_of_any_kind` 100348 |
| 5 | The wrong culprit: a restore for a drift near it (3), a later split for an expired one, and one not yet judged | `a_fault_among_lives` 100320, 101729, 100980, `many_faults` 101828 |
| 9 | A needless `earlier` or `expired`, mostly where replicas drifted or repeated alike near the bound | `shared_faults_of_any_kind` 100749, 101586 |
| 18 | The right culprit, with a wrong `healed` or `lasting` | `one_bug_many_times` 101824, `content_names_another_key` 101127 |
| 5 | A bad restore without its keys, where another replica's start has expired | `bad_restore` 101873 |
| 1 | Not printed: a scenario prints ten failures | `a_fault_among_lives` |

Smaller runs showed three more misses, all of drifts: one that exactly cancels an earlier split (`many_faults` 1282), one found by an event that the other replica skipped (`many_faults` 295), and one in a life that never reaches the other's snapshot (`a_fault_among_lives` 3077). The last two need a look back from a touch that has nothing to compare with. A bounded look would pass these small rooms and leave the hole in large ones, so I left it out.
