# Short cuts stand only in a plain range

## The problem

Of 35 wrong answers in 20,100 generated rooms, ten were "another answer": the pass, swept or unswept, didn't give the oracle's. Two older seeds did the same. Earlier seeds of this kind had each got a rule of their own, and the rate hadn't fallen.

I switched off one short cut at a time, and asked all twelve again.

| Without | Seeds that pass |
| --- | --- |
| Judging an ended lane before the others are read to their ends | 10 |
| Thinning | 1, a whole state in logs with no opening restore |
| The screen | 0 |

The twelfth has a log with no opening restore too. A later campaign added two causes. The marks kept a guess at a restore's source which the loader's later records would have changed. And haste didn't compare the last hashes of two blind starts, whose difference put a healing in doubt. So haste doesn't stand beside a blind start and a healed split: that query goes over its tail twice.

All the short cuts assume that a split is local: its own stretch shows it, with its keys and its cause. That fails for what the judge takes from sums over a lineage, and for a value that any later record may be the first to give. Often the pass was right and the oracle needlessly shy. But an answer may not go by the sweeper's progress.

## The rule

`verdict/examine_shortcuts.go` has the conditions. Outside them a query drops the marks' states and links, and takes the full pass, which depends on the records alone. That is the oracle while it holds at most 128 MiB of records and hands the judge about a million steps. Longer logs go from the start in rounds of the default pace. Their answer needn't be that of an unbounded oracle, but it is the same swept or not.

Two things are still taken from the marks. A record that the sweeper's reducer reproduced isn't replayed again, as the contract demands. And once records have expired the marks' findings stand, since they know more than any pass can.

## Options

| Option | Result |
| --- | --- |
| End no lane early | Mends 10 of 12. Nothing matches past an ended lane, so memory grows with the history after any deploy. Not taken. |
| The oracle for every short room | Not built. The campaign would pass, and say nothing about long rooms. |
| The full pass for any split that isn't local | Mends all 12, and breaks three tests of cost: 20,002 replays for a bad first snapshot against a bound of 5,000, 2,200 against 1,800 for lost keys, and 763 kB against 357 for a drift before a late log. |
| **The same, unless no lane was ended early** | Mends all 12, and keeps those bounds. |
| The sweeper stores no marks for an odd room | Not built. Its listing needs them, and a range with other bounds may be plain. |
| The sweeper works out a contested source at each visit | Not built. It would read the lineages again each time. |

## Measured

- `bench verdicts`, 200 queries on a swept room of 300,000 events with 54 faults, before and after the first form of the rule: all right, with the same replays at p50, p99 and the maximum for each kind of answer (568, 23,654 and 23,692 for a split).
- `bench week --seed 1`: 1,422 pages, none wrong and none refused with all records saved. With stable names, none of 808 passes was widened. Both benchmarks ran before the rules for those two later causes, as did the next test.
- `TestEveryPaceGivesOneAnswer` found no difference in 47,247 rooms' aspects. With the rule off it found three in 10,879 of the same, so it is a weak net.

## The order of lanes

Even the full pass had two answers in one room. The judge isn't symmetric: it walks side 0's events first. Side 0 was the lane that began first, and copies of different sources begin in an order that goes by the length of a round.

Roots go by the size of their cuts and then by place, and a copy goes right after its source. So a copy has its source's side in each pair that it inherits, and the order is the same in every pass.

| Option | Result |
| --- | --- |
| Give the tests' oracle the full pass's pace | Passes that room, and only hides the dependence. |
| Sort the lanes when whole logs end | Passes it too, but swaps the sides of pairs that have a signed `Residue`, and does nothing for rounds. |
| A symmetric judge | Not built. Each tie in it would need a rule. |
| **Keep the lanes in the forest's order** | No pair is ever swapped, and the stored state has the same form. |

A throwaway test then compared the splits themselves, field by field and with their healing, between whole logs and rounds of 1, 4 and 13 events, with endless patience. It found no difference in 5,741 rooms' aspects, nor in 2,297 more of late rooms; rounds were left out where a start is odd. Whole logs gave the same splits at paces of 1 and 4,096 in all of them. It didn't meet the [held value](bugs/two-answers-to-one-room-of-drifts.md) that the campaign had found, so such terms are rarer than that. With logs that open with no restore it found 2 in 245 late rooms: those do need the full pass.

With both fixes, `bench week --seed 1` had 711 pages with pod names: none wrong, and none refused with all records saved. The week with stable names was cut off.

## What is left

- **Two copies of one snapshot may change places** if a sweeper meets one before the other is captured, while their source stands still. With every pair's sides swapped in the short cuts, no answer changed in 1,755 rooms.
- **The conditions are argued and tested, not proved.** They look at what the short cuts found. A split that only the full pass would find, in a range that looks plain, would slip through, as that difference of hashes did.
- **An odd room costs an unswept scan for each query**, and an unswept one costs two. That takes in a drift that only hashes show, or a migration, in a room where a replica has left or resynced. It wasn't timed on a long room.
- **The sweeper's listing isn't widened.** In an odd room it may differ from `bisect`.

## A source that was already past the snapshot

A log that began in a running room had one record, a check whose cut named an event. Another log opened with a restore at the empty cut, and was taken for a spoiled copy of the checked state, since only recorded events counted towards a source's cut. The drift that this link made up had two keys under the oracle, and one in rounds.

No snapshot comes from a state that has stated events which the snapshot hasn't heard of, so the search for a source ends at such a check. Of 1,200 variants of that room, 8 gave two answers before the rule, and none after. Why rounds and the oracle differ on that impossible lineage wasn't traced. A check from before the source has the snapshot's own events doesn't end the search, since meeting it depends on the checkpoints. Two rooms that were made for that case give one answer.
