# A second reading of the coarse rules

## The problem

The rules on [starts](proving-a-start.md), [votes](loaders.md), [healing](proofs-of-healing.md), [listings](later-splits.md) and [short cuts](short-cuts.md) came with changes to the judge, the generator and old tests. Fewer wrong answers mean nothing if the checks were eased, or if ordinary rooms paid for them. I read each such change since 45510d70, which I hadn't written, and put forged reports to the judge.

## The judge

| Change | Ruling |
| --- | --- |
| Two that drift alike outvote a third by own hashes | **Loose.** A sound replica could be named though the two differed from each other, at a place before any drift, and with one reading. All three forgeries passed, and are rejected in `forged_test.go`. |
| A restore of an uncaptured state may continue another log | **Loose.** It switched off the check of `behind` for the whole room. It excuses only that lineage. |
| A drift against a plain log's start may be a suspect | **Loose.** A healthy room with own hashes could be refused. It can't. |
| Any skip or first drift in a plain log may be refused | **Fitted to the code**, against the contract's rule that such a log began empty. Undone, with its test's row. |
| With padding, any answer is only a miss if the plain room had a suspect | Undone. The suspect itself may still become the culprit, since padding adds records. |
| A value that a log didn't write shows a late start | Stands. It is stricter on `agree`. |
| An unsent log has no voice on the start | Stands. It is narrower than before, and demands both readings. |
| No key while its earlier value is unsent; a loaded hole until it is filled; a later snapshot's hash; a suspect behind an uncaptured restore | Stand, by reading. Their tests reject the neighbouring report, but for the last, which has a twin. |
| The fault simulator's audit for more copies than zones | Stands, by reading. It is the same for old schedules, whose last loss has grown to a zone. |

## The generator and old tests

| Change | Ruling |
| --- | --- |
| `sim` and the benchmark opened their logs with a check, and some ten tests with a restore | **Fitted to the code.** Its author narrowed the rule and undid them. I put back the sweeper's test of a skip, whose room had grown fivefold to pass. |
| `TestWhatRulesOutALateStart` dropped its checks of `readings` | **Loose.** It would have passed with no proof at all. Put back. Its row on distance stays out, since a distance proves nothing. |
| Two acceptance scripts count from null; the tests of a stray write, a lone drift, unequal whole states and a skip in a late log | Stand. In each, a record shows a state from before the log. |
| An odd loader with no `from` goes unnamed, and one specimen is refused | Weaker, and allowed: a guessed source never convicts. They are misses. |
| Five rooms and a split past a gap get `healed: null` | Weaker. The judge still counts the five as misses, and rejects a wrong `healed`. The gap has no twin test. |
| An old backup is `unavailable`; an excused recorder is listed as `unheard`; a cold drift is named; a listing has one row | Stricter, or as exact |
| An alert fires while its split lasts | A new behaviour. Its tests keep the old ones' repeats, takeover and end. |

## Ordinary rooms

A script that shares no code with the generator made 500 rooms of 120 or 6,000 events, with and without opening restores, checks, own hashes, restarts, deploys and resyncs, and up to two faults. Each was asked through the command line, from a folder and from a swept cluster of three nodes. Their delivery is in step, but for the planted orders.

| Program | `split` | `agree` | Refused | Listed, of 696 planted |
| --- | --- | --- | --- | --- |
| 45510d70 | 445 | 55 | 0 | 696 |
| With a proof asked of every plain log's start | 439 | 55 | 6 | 689 |
| With that asked only if the room shows a state | 445 | 55 | 0 | 696 |

No `healed` changed, and swept answers equalled unswept ones. Of 45 small histories aimed at the rules, four lost something:

- Plain logs that begin from a stored state and never check it are refused: when healthy, when a split has healed by a resync with no `from`, and when they begin unequal. The contract asks for the first.
- Of three logs that open at one cut of a running room, the odd one is not named.

Two pages after a resync gained their culprit. They had got `agree`.

## A wrong answer on the way

In `one_key_drifts_on_most_replicas` 71002089 all three replicas take one drift, and the last to do so was outvoted. The voters' own records showed theirs, but the gate looked only at keys that had been written, and only at events that the third lacked. It now looks at both, and refuses. After an opening in a running room the voters may show nothing, so there a hash that comes round by itself names no replica.

I first tried that last rule for all rooms. It failed the contract's case `own-hash-differs`, which demands the name.

## What is left

A constant still decides two answers. Plain logs that both find an unwritten value are refused if that is in their first 4,096 records, and agree if it comes later. And a voter's drift is sought only within 4,096 records of the vote, past which the name stands with the reading `shared_fault`.

## The changes since c04cedad

These were read the same way, through b0e9eb9e. The forgeries are in `truth/forged_twins_test.go` and `fleet/judge_until_test.go`. Each one under a ruling of "loose" passed before, and is rejected.

| Change | Ruling |
| --- | --- |
| A loader may be named with the reading `source_drift` | **Loose.** One of two sound loaders could be named, and so could any place. The load must carry the drift, and lie in `between`. [Both have since gone.](bugs/a-sound-twin-convicts-a-loader.md) |
| An event ignored before its log began is a skip | **Loose.** It could be called healed though it lasted, or though all had ignored it. It gets the checks of the fault behind it. |
| Only an unseen drift made them equal | **Loose.** Replicas with equal own hashes could be said to differ. |
| The fleet's judge ends a silent log at the cut | The contract's point 17 asks for it. But it was **loose** for the log that holds the bound, which must be refused if that isn't flushed. |
| A skip that only a left-out log links is lag | Stands. `agree` over a further order or ignored event is still rejected. |
| A joiner has no vote; a migration shows a second drift | Stand, by reading |
| A log that ends in a hashless resync may be refused | Stands, by reading. It excuses only a refusal. Its twin has two puts, and events that commute would need a faulty merge, which nothing plays. |
| Six new specimens are filed as missed, and an old one as unproved | Allowed, since a wrong answer still fails. Three of the seven get the full answer, and are held to it again. |
| The test of the search's limit went with that limit | Stands. Its successor demands more. |
| The row "such a value puts a skip in doubt" was swapped for another | **Fitted to the code**, and still out. See below. |
| The tests of kept incidents and of zones | As exact |

Marks of cfadaba aren't taken to have the index of keys. On a cluster that it had swept, a plain room with an unwritten value at record 9,000 of 20,000 is refused and a sound one agrees, before and after the new sweeper runs. Neither program uses the other's marks, and each reads the logs instead.

### Ordinary rooms again

At 9d7f99d5 the 500 rooms kept every outcome and culprit, but eight lost `healed: false` to `null`. Four had a drift and then a restart. Four had opened in a running room and then deployed with no `from`: any blind start put every worked-out source in doubt, since that lineage might have held the state with no hash to show it. A log that opens by listing its state at an earlier cut has those hashes, so it casts no doubt. With that and b5c1059a, all eight are back. 2,211 new rooms of `late_with_restores` had no wrong answer and no miss.

The swept cluster lists all 696 faults, and answers as the folder does. Six skips in plain logs have the reading `late_start`, which 45510d70 didn't give. Of the small histories, five lose that reading, and healthy plain logs that find an unwritten value past record 4,096 are refused, which closes the first item above.

### Still open

- A distance decides an answer, against the contract's point 11. If both plain logs find an unwritten value after 3 events, a skip is refused. After 4,200 it is named, with the reading `late_start`.
- A deploy with no `from`, of logs that opened in a running room with only a hash, stays under the coarse rule.

## The changes since 7e8ed990

Each old check was really mistaken. Two of the new ones let five forged reports pass, which `stored_start_test.go` and `merged_twins_test.go` reject.

| Change | Ruling |
| --- | --- |
| A stored state that only a first hash shows is a drift with the reading `late_start` (a28d76fe) | The twin holds, and the contract's point 15 says that such a log began empty. It does name a healthy replica, which points 7 and 13 alone would forbid. **Loose:** it passed as healed, at another place, and where both logs check the same state, with `healed` true or null. |
| A drift at a copy of a merge names nobody (d3ca118e) | Right, since the old check wanted the innocent loader. **Loose:** it passed where the copy changed nothing, given a fault elsewhere. |
| A merge or an opening that equals a state with a hole (d3ca118e, 83138595) | Stand, by their twins. They excuse only a suspect, and that event under `behind`. |
| The second build repeats its bug under another payload (ecf82c22) | Stands. Played on the old generator, 60002558 has a record that its own build's reducer doesn't give, so `misapplied` was true. |
| No name on a loader that carries its source's drift (6d7929f5), and the row of `snapshots_test.go` that demanded one (263d79ef) | Stricter. The old row is a twin test. |
| The tests of `diff` and of a live `record` | Only more rows, and a moved call |
| The row "such a value puts a skip in doubt" | Back, which closes the first item under "Still open". |
| `TestANewRunBuildsOnlyOnRecordsThatTwoZonesHold` replaced an earlier test of that name (82b4da60) | As strict, by reading. The old one raced: two zones that never saw the unacknowledged tail make a whole poll. The new one cuts one off, demands the same tail, and kills its zone before the cut ends. |

### The test of `history`

It had been eased for any drift in a room whose checks are hashes. It excuses only one that doesn't lie between two records of its key.

The same nine of 1,500 rooms fail it, from seed 533 on. They are misses, and no wrong answers: their rows are those of `cat`, and `history` says that only `bisect` can call replicas equal. Five splits span a restore (533, 605, 711, 1040, 1493), and four are drifts before a key's first record (630, 777, 888, 1217). The manual lists both.

### Two wrong answers on an unequal start

I played 315 small rooms whose openings differ only by their hashes, and in which a drift then makes the two equal. `TestADriftThatMakesUpForAnUnequalStart` keeps twenty.

| Wrong answer | Cause | Rule |
| --- | --- | --- |
| `healed: false`, even where the last checks were equal | A running hash misses a drift before a key's first record. | It is a witness only if no event since the last stated hash has found a value that no record had left. |
| `agree`, or `earlier` in a running room, once checks were equal | The excuse for a log with no opening restore was given to any log. | Only such a log's own check takes back an unequal start. |

The price: a real unequal start in a cold key, known only by hashes, gets `healed: null` while some key's first record follows the last check. Finding that out reads both lineages whole. `bench week --seed 9301 --names stable` had 683 of 683 pages right.

Three later changes to the judge, e072fd04, 9aa857b3 and eaece35d, had a reader who wrote none of them, and stand. Each has a twin test with equal records, and each still rejects the report where the records tell the pasts apart. They were read, not attacked with forged reports.

## Retention's checkers, and a suspect's healing

| Change | Ruling |
| --- | --- |
| `TestACutAloneProvesNoDuplicate` expects `healed: null` (a2bb848a) | Stands. In both pasts each replica ends with k = 1, so `false` was untrue. It still demands one exact answer. |
| A page's judge is told what has expired (8fbc254f) | **Loose.** Any entry eased the judge, even a zero or one for a log that neither state comes from. It is told only if one of the two lineages has lost a record. |
| `lostSince` lets `--since` be refused as `expired` (8fbc254f) | Right by the contract's point 2. **Loose:** it searched all that the log had lost, so any range could be named. The named range must have expired, and hold an event that is asked about. |
| `retentionExplains` reads a room again when the edge goes back (1a39fe96) | Stands. Two heads must show the move, a gap still fails, and the new read is checked whole over more records. |
| The peer's `stopExpiry` keeps its first edge (1a39fe96) | Stricter, since each retry had excused more. It has no test. |

These were read, not attacked with forged reports. `TestRoomsThatAreSweptAsTheyExpire` passes with both tightenings.

## A stored state that only first hashes show

| Change | Ruling |
| --- | --- |
| The judge accepts a suspect where two first hashes are off alike (83da8470) | Right, by its twin and the contract's point 13. It excuses only a refusal, never a claim. **Loose:** it also passed where a third log's first hash fits an empty start, so that no stored state was shared. That is rejected, by a row that failed before. It doesn't ask whether the refusal withholds another fault. |
| A refused deployment is played again with opening restores (4a303f54) | Right, by its twin, and the second play meets every old demand. **Loose:** the refused room lost its checks against wrong answers in pages, in the loaders' query, and in the listing's kinds and healing. They are back, and pass. A refusal of a room with an odd loader is still accepted, and is a miss. |
