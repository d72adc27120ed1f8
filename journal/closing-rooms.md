# The closing rooms

The goal was 20,000 new rooms with no wrong answer on the last code. It wasn't met.

```sh
go test ./internal/lab/truth -run 'TestRoomsWithHabits|TestNewRooms' -v -rooms 18 -first 67100001 -show 18 -timeout 0 -stuck 20m
```

Both runs had 8 cores of a crowded machine. A seed counts once in each scenario and aspect.

| Commit | Seeds | Rooms | Counted as wrong | Misses |
| --- | --- | --- | --- | --- |
| a0b7747d | 67100001 to 67100018 | 20,489 | 3 | 136 |
| 4930677f, after more fixes | 67200001 to 67200005 | 5,690 | 0 | 18 |

| Room | How it showed | Cause |
| --- | --- | --- |
| `whole/a_cascade_that_stops_short` 67100001 | With `--since` past a gap, the right culprit has `healed: false`, though its key was overwritten. | No match is seen past a gap, and the last values differ only because a peer is further on. That healing is now unknown, and the room is a specimen. |
| `merged/thousands_of_origins` 67100001 | The sweeper lists the right culprit as healed, beside an unexplained difference. `bisect` says `null`. | A listing amid the backlog took the judge's silence for equality. [Fixed since](guesses-and-healing.md). |
| `in_flight/all_migrate_one_snapshot` 67100016 | A real split is named before a flush, and is only a refusal's lead after it. | A lasting `content` split doesn't wait for the flush, which held a resync. It is filed as an incomplete answer. |

[The open bug](bugs/rare-wrong-answers-in-small-rooms.md) has their tests. Rooms of only the aftermaths fail more often than this mix does.

## Misses

Of the 136, 54 are needless refusals as `unflushed`, 44 needless doubts of healing, 23 refusals as `undecided`, 14 as `earlier`, and one is an error for a hash that had drifted.

`TestNewRooms` from seed 730000000 had given 143 misses in 4,690 rooms. Its first 12 seeds, in all six aspects, gave 63 in 4,688 on deb03e8e, so the rooms are only partly the same. Of those, 24 are refusals among silent strangers. The six that were read are splits in rooms where nothing says who the replicas are. Another 21 are doubts of healing, mostly across a merge. No fix was built for either.

## What the judge lets through

Each of the judge's 122 methods that answer yes or no was made to always say yes, and the forged reports were run. They caught 105, and with `TestAnAllowanceNeedsEachOfItsConditions` 110. By reading, most of the other 12 make the judge stricter. `goesBackToAStart`, `standsForEvents`, `faultInUse` and `passesForOwnState` may ease it, and have no such test.

The wide allowance for refusals as `earlier` or `expired` stays, bounded only by `TestTheAllowancesAreBounded`.
