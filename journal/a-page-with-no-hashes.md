# A page with no hashes

Among 400 servers one is nearly always silent, and [may hold a run](unheard-runs.md) of any room that was reloaded meanwhile. So the room's own verdict is refused for most pages, and rightly. Two hashes aren't, since they ask only about two lineages. But many pages carry none.

`bisect --live` finds the states itself: the newest of each running replica.

## Which states are compared

| Option | Outcome |
| --- | --- |
| Pairs in a ring, until one has diverged | The prototype. It named u:3 on b, while running c had erred at u:2. |
| Every pair as a page, and then rank the answers | Not built: it needs a second ranking, and ten verdicts for five replicas. |
| **All states in one pass** | Chosen. The stages already rank a room's splits over any number of lineages, and a state at its log's end needs no lane of its own. |

The pass judges each pair that differs. With half of a room's replicas wrong, in memory and on four busy cores:

| Replicas | All compared | Two of each state, after a verdict within it |
| --- | --- | --- |
| 50 | 98 ms | 23 ms |
| 200 | 1.5 s | 38 ms |
| 400 | 9.3 s | 116 ms |

**A wrong guess:** that replicas with one hash and one cut are interchangeable. One that had added 100 too many at x:2 hid among those that did so at x:3, and x:3 was named. So a crowd is thinned only once a verdict on it agrees. If two crowds both have splits within, the cost is that of all pairs.

## What it answers

`bench fleet --seed 5602 --servers 40 --rooms 600 --rate 500 --keys 4 --pages 300 --healthy 60 --duration 180s`, once, on four cores of a busy machine. Young skips are counted. None of 1,251 answers and leads was wrong.

| Pages right at the first try | Two hashes | `--live` | Bare | Bare refusals with the event as their lead |
| --- | --- | --- | --- | --- |
| Rooms that follow the guide | 169 of 169 | 169 | 53 of 168 | 115 of 115 |
| With no provenance | 37 of 44 | 37 | 12 | 25 of 32 |
| Held by a sick server | 74 of 84 | 72 | 1 of 85 | 78 of 84 |

With no provenance the misses are bad loads, whose source no record names, and young skips that a missing run could explain.

In 2,995 generated rooms, the judge of real states found no wrong answer, and 20 needless refusals or doubts. In 1,000 schedules, no answer changed between a cut and its healing.

## After a crash

No range is whole past the end of a dead pod's log. So [leads and `--incident` now fall back to states](bugs/alert-after-a-crash-is-refused.md) too. In rooms that a sick server held, bare refusals with a lead went from 31 of 51 (seed 5601, a smaller fleet) to 78 of 84.

The chart doesn't seal by default. `TestNoLengthOfSilenceTellsADeadServerFromOneThatGoesOn` plays the twins: after a seal the nodes agree in both, and in one the server had gone on and split the room. Only an operator knows when a server that is cut off stops taking rooms.

## The waits

| Wait | Before | Now |
| --- | --- | --- |
| For a killed recorder to connect again | 1.5 s for every question | None, once it has had that long |
| For a parent that comes after 30 ms | 200 ms | 50 ms: looks begin 12.5 ms apart, and double |
| Until anything is printed of a young skip | Up to 10 s | About 0.3 s, from a second verdict that waits for nothing |

**What failed:** giving up at once on any recorder that has been silent for 10 s, as a roll call does. Six tests ask just after a partition heals, and were refused. That wait does prove something, so a recorder that is cut off keeps it.

In a small room on an idle cluster `--live` takes about 10 ms. On `bench day --scale 0.02`, with all its processes on four cores of a busy machine, the median was 150 ms and the slowest of 30 took 343 ms. A third or more of that is the flush, which a page can't do without: it may be newer than what is saved.

## What is left

- On the fleet above, the p99 was 7.1 s. All answers over 1.2 s were skips in quiet rooms, planted 11 to 14 s before. Their grace counts from the first descendant, and a few sparse records prove little of it.
- A reducer command starts eight copies for a culprit's [64 replays](a-reducer-with-two-outcomes.md). With Python that took a small room from about 55 to 160 ms. Starting them before the question would hide one start, and cost every page that needs none of them. It was [built later](time-to-a-page.md).
