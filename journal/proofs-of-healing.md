# Proofs of healing

## The problem

A wrong `healed` was the largest kind among the [campaign's](wider-campaign.md) 35 wrong answers in 20,100 rooms. Most were in listings, which show later splits that a report never names. [Earlier rules](unknown-healing.md) had carved `null` out of `true` and `false` a case at a time.

The nine seeds shrank to rooms of a dozen records. Most shared one assumption: that the two lineages which showed a split say all there is to say about it. They don't if a third has an unknown start, if their match was none, or if a skip's keys weren't all known.

## The choice

`healing` gives an answer only with a proof, to reports and listings alike.

| Answer | Takes | Proofs |
| --- | --- | --- |
| `true` | One for each lineage in use | By descent, by its state, or by a peer (`healing_gone.go`) |
| `false` | One | Both sides stay, the wrong side stays, or a snapshot keeps a side's value (`healing_witness.go`) |

Both rest on `placed`: a lineage's start is known, or lies before the split, or after its healing.

Deleted: the witnesses by a hash that is off by just the damage, by a guessed snapshot's drift to one side, and by "the same log goes on, and the key still differs", which a spoiled resync fits too.
The code didn't shrink: it went from about 950 lines to 1,080. Each proof has conditions, and the edge of retention takes 140 lines. `healing.go` still guesses where damage went, since ranks and refusals go by that.

## What failed

| Tried | Outcome |
| --- | --- |
| Trust the judge if no root is blind | Two builds that part twice on one key healed the second split against a replica that had left (110000035). |
| Null for each guessed snapshot that its source may share, and for own hashes after any drift | With the rest of that first draft, 14 tests failed, and nulls in whole rooms went from 26 to 105. A snapshot that opens a log is taken at its word, unless the room has another drift. |
| Take the judge's silence for equality | It says nothing of an end that it can't construct (110000653). Ends that aren't level need a constructed hash. |
| Null while any replica in use still differs by the split | A replica that had only stopped early made ordinary healings null. It must be level. |
| Null past retention whenever the key differs again | Not built: a bug that recurs would never be seen to heal. `healing_edge.go` works out which matches the lost events may tie together. |

## Figures

A scratch test swept generated rooms with faults once each (whole, past retention, begun late in both ways, and merged), and judged each listed `healed`. Listings came to name fewer splits between these runs, for other reasons.

| The same 15,678 views, from seed 50000000 | Wrong | Needless nulls | Null among listed splits: whole | Past retention | Merged |
| --- | --- | --- | --- | --- | --- |
| The old rules | 2 | 37 | 26 of 5,664 | 17 of 3,167 | 578 of 5,059 |
| The proofs, before the last three conditions | 0 | 58 | 49 of 5,180 | 46 of 3,091 | 576 of 4,000 |

Those needless nulls were all in merged rooms. Some that are pinned are in `internal/lab/truth/testdata/unproved`.

On new seeds, 65,360 views had no wrong `healed`. Then 22,946 late and merged views had three, all merged, and the campaign found one in a late room. They gave `healedAtADeadEnd` and `stillOpposed`. Three more rested on [a source that was a coincidence](merges-and-links.md).

`bench week --seed 8801`, on the first version: 730 of 730 pages right with stable names, and 728 with pod names, the other 2 refused for lost records.

## Gaps that were found later

Seven more rooms had a wrong `healed`. Each is a specimen in `internal/lab/truth/testdata`.

| Seed | What was assumed | The rule |
| --- | --- | --- |
| 120000065 | Behind a cascade that may have missed a key, nothing else needs a look. | That holds only while its healing is unknown. `true` always goes on to seek a lasting difference. |
| 120000088 | Only a lineage through the record that shows a drift has that drift. | One that forks off inside its interval, with a hash that is off, must end equal to all the others. |
| 110000790 | Level ends are equal if the judge saw no difference. | Their own last records must agree too. |
| 64001141, 72000843 | Running hashes that stay apart prove states that do. | Past an unknown snapshot they miss a drift before a key's first record. Null for a drift that only a check shows there, and for an unequal start whose keys don't add up. |
| 110000987 | A newcomer with no `from` is a copy. | Null if the split was seen to heal, and another fault spoils the newcomer's key. |
| 73100205, short | Own hashes that are named in place of their likely cause heal without it. | They heal only if it does. |

With the first five rules, 9,305 short rooms of those five scenarios, in four aspects and from seed 73100000, had no wrong `healed` but the last of these, and 22 needless nulls. Before that last rule, `bench week --seed 8801` had 730 of 730 pages right under both kinds of names.

## Siblings of the last specimens

Seed 130000309 had a false `healed: false`: a key stayed in a split's damage unless both ends were known to be equal, and that passed for a difference. It is doubted if the other side goes on to apply an event that the blind side had before its records.

A scratch test then played the newest 17 specimens with other styles, other starts of capture, and up to two more checks or restarts. Of 18,204 such rooms 184 had a wrong answer. So the rules had fitted their seeds.

| What was assumed | The rule |
| --- | --- |
| A running hash misses a drift only past the wrong side's own late opening. | It may past any opening that isn't empty, on either side, until a hash bears it out (`running_hash.go`). That replaces two conditions. |
| A late log that has stated any hash has a sound running hash. | The same test decides it, at the snapshot's own position. |
| Two last checks that differ still do. | Not once an event finds a value that its log didn't leave. The campaign met this too (130000523). |
| A restore that fits a drifted replica's hash is a copy of that. | Past a late opening, one at its log's own cut may be a restart, so the drift is a suspect. In all rooms, that rule refused migrations and tiny rooms that must get their split. |
| A snapshot's twin is linked to the load itself. | It may be linked to a restart of that. |

A stored state that only first hashes show has [a rule of its own](proving-a-start.md#a-state-that-only-hashes-show).

### A restart that passes for a resync

In a room that is captured whole, two replicas drift alike. One checks, and the other restarts with no `from`. The first was named, because the restore was taken for a copy of its state. A resync has the same records (`TestAResyncWithNoFromHasTheRecordsOfASharedDrift`), so the judge demanded in one past the split that it called false in the other.

`premises_restart.go` makes the drift a suspect in any room where every witness ends in such a restore. One proof lifts that: the witness had applied an event to the key which the drifted side didn't have before the drift showed. Without it 7 of the 26,014 tiny rooms were refused, at least two of them needlessly.

The price: a real drift is only a suspect once each other replica has loaded it with no `from`, at its own cut, before using the key again. A witness's sound check doesn't lift that. `bench week --seed 9417 --names stable` had 667 of 667 pages right.

A scratch test played 1,128 small rooms of this kind. Four with own hashes still named a drift that both replicas had, as the cause of the hashes' brief difference, though the other may have had it first. A premise about `from` changed nothing there. Such a drift is no cause of own hashes that healed (`firstSpanning`).

## One premise for `false`

Four of the campaign's next seven wrong answers were a false `false`. In 130000906 a migration that all had made lasted, because the loaders differed on another key.

So `healing_records.go` asks the lineages in use for their own last values of a damaged key. Those must differ, unless one side lacks the other's writer. A value that an unknown snapshot hides proves nothing, except for a skip or a repeat. That replaced the condition on assumed values, which knew only three kinds. And a side that a vote or a merge's link chose proves nothing once the other has left.

It covers less than was hoped. A difference with no key still goes by the conditions on hashes, and values that differ don't say which fault made them, so those conditions stay. Demanding values of a repeat, or of a drift with no key, made needless nulls in a specimen and two tiny rooms.

## Pasts that the proofs still assume away

- The guessed source of an opening snapshot had the same drift unseen, in a room with no other drift: `false`. The contract's case `snapshot-spoiled-on-the-way` demands that answer.
- A newcomer with no `from` came by itself to a state that the wrong side held after an overwrite: it passes for that side's copy, unless the split was seen to heal elsewhere.
