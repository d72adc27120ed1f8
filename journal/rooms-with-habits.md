# Rooms with habits

Testers with generators of their own found two dozen wrong answers that [the campaign](wider-campaign.md) had missed. `TestRoomsWithHabits` adds what it lacked. The older tests' seeds give the same rooms as before.

| Added | What it is |
| --- | --- |
| Habits | Checks by each replica's timer, own hashes on checks, idle moves, and `from` or a listing chosen for each record |
| Aftermaths | Rooms of about ten steps: one fault, and then any checks, resyncs, moves and overwrites |
| Questions | Pages by real hashes, also with no `from`; `state`, `diff` and `show` against the real states; stepped clocks; records in flight |

Habits alone, in 912 of the long rooms, found no wrong verdict in eaa506e6. The aftermaths did: these bugs need three or four steps to meet, and in a long room they seldom do. The test allows no wrong answer, and 2% of misses in each aspect.

## The judge

It had excused a duplicate whose only witness was abandoned before it had come as far. With that gone, 5 of 26,014 tiny rooms showed the resync that hides a duplicate, which a tester had just found.

It now also judges `healed` past a gap, under `--until` in a room with one fault and no restores, and by the ends after a snapshot with no `from`. It judges `behind` in a late capture, but for events from before a log that it never hears of. And it rejects `agree` over unequal stated hashes.

It was eased in three places, which nobody else has read: a log that only checks after its snapshot may have moved; a suspect may be a hole that a merge filled; and a page or pair whose snapshot has two possible sources, which it was never asked before, is held only to real splits and to its ends.

The wide allowance for refusals as `earlier` or `expired` stays. `TestTheAllowancesAreBounded` forges reports of 304 rooms, and fails if these figures get a few points worse. Some forgeries are true in another past.

| View | Forged `agree` caught | `healed` flipped | Another replica | Forged refusal | Rooms really refused for their start |
| --- | --- | --- | --- | --- | --- |
| Whole | 192 of 200 | 169 of 198 | 53 of 54 | 193 of 200 | 8 |
| `--until` | 67 of 171 | 43 of 170 | 45 of 46 | 164 of 171 | 8 |
| Retained | 95 of 109 | 92 of 107 | 29 of 29 | 28 of 109 | 91 |
| Past a gap | 69 of 72 | 52 of 64 | 13 of 13 | 5 of 72 | 132 |
| Late, with restores | 92 of 114 | 89 of 109 | 27 of 27 | 18 of 114 | 84 |
| Late, with none | 55 of 57 | 44 of 49 | 15 of 15 | 0 of 57 | 216 |

**Tightened since.** Under `--until` the judge had ignored every match and stated hash. It now uses those that lie wholly before the bound, and a key that no later event of the range uses must not differ in an answer that says all has healed. Past expiry it uses a match that both sides began with equal keys and all that either has lost.

| Forgeries caught | As above | Now |
| --- | --- | --- |
| `agree` under `--until` | 67 of 171 | 134 of 174 |
| `healed` flipped under `--until` | 43 of 170 | 80 of 172 |
| `agree` past expiry | 95 of 109 | 99 of 107 |

The debugger got no wrong answer and no miss from it in 91,000 questions with bounds, in 11,399 new rooms, or in 24,000 past expiry. The forgeries that still pass under `--until` are mostly of drifts, of orders that only the constructed end shows, and of rooms with restores after the bound.

## In eaa506e6

The package and its generator were copied into that commit, with no change to the product, and run on the aftermaths from seed 1 to 120. The goal was eight of W1 to W30, and wasn't shown. A model matched each room to a bug by reading it, and not by applying that bug's fix.

| Bug | Room | Match |
| --- | --- | --- |
| W1 | `whole/after_a_drift` 53 | Its trigger and its answer |
| W2 | `late_with_none/after_a_change_that_only_own_hashes_cover` 41 | The same |
| W22 | `whole/a_run_that_is_applied_again_after_late_parents` 51 | The same |
| W3 | `by_hashes/after_a_drift` 96 | The loader is named after its source's two checks, but with no `from`. |
| W7 | `whole/after_a_bad_load` 65 | A drift is placed after a restore that already had it, but the loader is the guilty one. |
| W19 | Several | Its refusal, as a miss. Some rooms still get that today. |

It also found answers given before the flush, and `agree` over a late log's healed split. One room of `readers` ran for over three minutes there on a crowded machine, which ended that run. Scenarios were written with W8, W13, W15, W17 and W25 in mind, and none of those was seen.

## Results

At 7a4a21be, from seed 45000001: 14,930 rooms with habits and 5,490 of `TestNewRooms`, counting a seed once in each aspect. The judge rejected 17 as wrong. Two were then fixed, and [ten were traced later](bugs/rare-wrong-answers-in-rooms-with-habits.md). Five came from the new check of stated hashes, which took replicas that are wrong alike for unequal, and was corrected. There were 121 misses. The run wasn't repeated on the last code.

| Backstop | Fired, in 98,663 answers |
| --- | --- |
| A drift loses its replica's name (listings too) | 572 |
| No `agree` over unequal hashes | 29 |
| No `agree` over a dispute, or a lone repeat | 0 |
| `healed: false` becomes unknown | 18 |
| `healed: true` becomes unknown | 3 |
| A loader's skip is refused | 4 |

## The premises

None was deleted. In the tests of `verdict` and the pinned rooms, `matchedInTruth` and `noLateLogGaveTheHole` were never the first to refuse, and `onlyOwnHashesDiffer` and `sourceBeganEmpty` never the only one. Those are the ones to try.
