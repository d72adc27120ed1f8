# Which decimals are printed doubles

Two printers may spell one double differently, so any number with a fraction and at most 17 digits was rounded to its double. That made [two different decimals agree](bugs/decimals-that-round-to-one-double-agree.md). Now only what a printer gives is rounded.

## What printers give

Random doubles, a third with any exponent and the rest of everyday sizes. The error is in units of the last digit printed.

| Printer | Doubles | Not the shortest, within half a unit | Further off |
| --- | --- | --- | --- |
| nlohmann/json 3.11.2 | 3 million | 23,643 | 469, by up to 0.51 |
| Java 17, up to 17 digits | 2 million | 75,976 | 7, all near 2e25, cut in place of rounded |
| RapidJSON 1.1.0 | 3 million | 11,428 | About 790,000, by up to 4 |

I had guessed that "right to its own digits" covers all, as an earlier trial of nlohmann/json had suggested. It takes a little slack, so the limit is 0.52, with a case for Java. None of the first two printers' numbers then stays unrounded, and 98% of the other random decimals of 17 digits stay exact.

RapidJSON 1.1.0 skips its last correction once it has made nine digits of the fraction, and leaves the highest decimal that reads back as the double. I built a test for exactly those, and it took all 3 million. But that printer gives `12345678901234.567`, the very number that the change is for, and `0.12345678901234567`. No rule can tell its doubles from such decimals, so that test was dropped, and the printer is a stated limit.

## How a run says its rule

| Way | Why not |
| --- | --- |
| A flag on records | Any `0.1` may be an old rounding, so nearly every record would change, and conflict with itself when sent again. |
| A bit of the epoch | Old recorders set its low bits at random when they are pushed past another run. |
| A field of the claim, at a new level | A recorder spools and its host hashes before any node has told the level. Spools, openings, claims and folders would all change. |
| The tag's lowest bit | Chosen. Every release made tags odd, only so that they aren't zero, and all of them store a tag as it is. |

A level would not have kept older debuggers away either, since nodes serve them. So the upgrade step has recorders go last.

## Old beside new

The judge already allowed for [the first release's rounding](canonical-json.md#beside-what-the-first-release-stored), by a flag. That is now one of three rules, and two records are compared under the coarser. A replay of an older record is rounded as that run would have.

Generated rooms of three replicas and 40 events in different orders, half with a fault, half with checks and restores. Each log changed from one program to the other at a random place. The right answer is the old program's on the same lines.

| 900 rooms | Same answer | Refused as `earlier` | Wrong |
| --- | --- | --- | --- |
| All by either program | 900 | 0 | 0 |
| Old, then new, also with all lines sent again | 890 | 10 | 0 |
| New, then old | 882 | 18 | 0 |

All the refused rooms have a fault. With hashes in place of states in checks and restores, 7 of 120 rooms were refused, 5 of them healthy, and none was wrong. At first one room in 120 got a false `order`: an old record, replayed after a new one, rounded what that had left. So a replay whose inputs hold an exact decimal isn't rounded.

## One rounding for a room

That trial's reducer only copied numbers. With one that adds exact decimals, comparing two rules case by case gave [wrong answers](bugs/two-roundings-hide-the-first-split.md) three times over. So the gate now names no split from the stored records of a room that has an older run, and a number which that would have rounded near the split or near an excused difference. A query asks again, with each record rounded as 98968dba would have. The judge's excuses stay, to keep sweepers quiet in healthy rooms, and for the first release.

`TestRoomsOfTwoRoundingsGetNoWrongAnswer` has two or three replicas, half with a fault, a quarter with hashes for states, and a quarter in different orders.

| Step | Rooms | Wrong | Refused |
| --- | --- | --- | --- |
| Case by case | 1,000 | Dozens, by a generator that had a flaw in its hashes | 282 |
| Read again under one rounding | 1,000 | About 25 | 182 |
| And convict nobody there on a replay alone | 3,000 | 3 | 628 |
| And nowhere on a replay that misses only the last digits | 4,000 | 0 | 847 |

I had guessed that 98968dba's answer would be right. It isn't: it replays rounded inputs, and blames sound replicas. The last three were wrong with today's recorder alone, since one exact decimal of 17 digits in 50 looks like a printed double. Three in five refusals are of rooms with hashes for states.

Rounding every mixed room from the start, in sweepers too, was not built. Their marks would have to be made anew whenever a room's first older run came or its last one expired.

## What is left

- `9007199254740993.0` was stored as `9007199254740992`, and is now the whole number that an id may be. As with the first release, that pair is refused, and a resend conflicts. A reducer that answers in that form no longer reproduces the old record.
- State hashes are not compared across rules by the backstop, or to settle a split, until both sides have been checked by new recorders.
- A number of 16 or 17 digits is printed once or twice more, which about doubles its cost. Shorter ones cost what they did.
