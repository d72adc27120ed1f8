# A bound at a partition

## The problem

In a swept room of 20 million events [a split's p99 was 2 to 4.5 s](comparisons-of-v0.6.md), against a target of 100 ms. Every slow question had an `--until`. Some replayed hundreds of thousands of events, and one under 5,000.

All figures here are from `bench room big --events 3000000 --seed 9701`, swept, on one node and four cores of a busy machine. Its partitions have 60,000 events, and those of the long room up to 194,000. The reducer was built in.

## Where the time goes

There are three kinds, and in each the query resumes from before a partition and goes through all of it. Times are from CPU profiles and a throwaway trace of each round.

| The bound | `--until` | Replays | Of the main goroutine's time |
| --- | --- | --- | --- |
| Far from a partition | `b:1000000` | 648 | 0.12 s in all |
| Inside one, with no lasting split before it | `b:311000` | 171,000 | Three quarters in the pairs' last matches, and the rest in rounds |
| Inside one, past a lasting split, so with haste | `b:1157000`, `c:2208000` | 22,000 to 24,000 | Half in the last matches, and nearly all the rest in rounds |
| Just after one | `b:2240000` | 663 | Rounds: three tenths to copy waiting steps, and as much to number them again |

**The slow question with few replays is most likely of the last kind.** By the generator's plan, the long room's second partition has events 4,720,212 to 4,896,032, and its bound was `b:4940247`. That room wasn't recorded again. In the short one, a partition ends at 2,232,223, and the marks gave no state between 2,170,752 and 2,252,657. After the two others that were tried, they gave one within 2,000 events. Why they differ wasn't traced. The guess is that a sweeper's rounds, which grow by half of what waits, overshoot the healing.

Neither the bound's cut, `healed` nor `behind` showed in a profile, and calls to the node took under a tenth of the time.

**The least.** To decode the partition's records takes 0.17 CPU-s, which spreads over cores, and to feed them 0.04. With the 0.12 s of any question, one reading of such a partition on four cores is about 0.17 s. So no pass through a partition meets the target, and the long room's are three times as long.

## What each change gains by itself

Seconds, in three runs each, taken in turn. Each row includes those above it. Every report was the same, apart from its costs.

| | `b:1157000` | `c:2208000` | `b:311000` |
| --- | --- | --- | --- |
| Before | 1.53, 1.96, 1.73 | 1.38, 1.53, 1.45 | 2.09, 3.12, 2.69 |
| The pairs' last matches are judged side by side | 1.31, 1.78, 1.29 | 1.11, 1.10, 1.17 | 1.34, 1.42, 1.31 |
| Lanes copy their waiting steps side by side | 1.26, 1.24, 1.14 | 0.81, 1.48, 1.15 | 1.41, 1.39, 1.37 |
| Not kept: one round takes the rest of the range | 1.36, 0.96, 0.91 | 0.76, 0.78, 0.86 | 1.23, 1.27, 0.91 |
| Not kept: the last round's steps aren't copied | 1.19, 0.89, 0.72 | 0.60, 0.66, 0.70 | 1.22, 1.09, 0.98 |
| The judge keeps each step's event, and sizes its table first | 0.85, 0.84, 0.79 | 0.75, 0.69, 0.74 | 1.36, 0.95, 0.85 |

The second change is near the noise, and the last within it. That removes look-ups that had 6% of a profile. In a second series, of just what was kept:

| | `b:1157000` | `c:2208000` | `b:311000` | `b:2240000` |
| --- | --- | --- | --- | --- |
| Before | 1.88, 1.51, 1.71 | 2.05, 2.18, 1.78 | 2.14, 2.36, 2.35 | 1.30, 1.28, 1.02 |
| Kept | 1.13, 1.21, 1.23 | 1.38, 1.62, 1.24 | 1.24, 1.06, 1.26 | 1.03, 1.19, 1.02 |
| With the two that weren't | 0.87, 0.92, 1.05 | 0.80, 0.90, 0.80 | 0.97, 0.95, 0.88 | 0.68, 0.70, 0.68 |

CPU time is about what it was, and `b:311000` takes 675 MB in place of 631. Two pairs may now replay one record at the same moment, which added up to 85 replays to 170,909. A sweeper stores that count, so it judges its pairs in turn as before.

## Tried, and not kept

**[One round to the bound](../experiments/sprint).** Rounds grow by half of what waits, so together they go through a partition three times. With the patch, once a round's worth waits and at most eight times that is left, one round takes it all.

`sameanswers` showed one changed answer of 7,578, in `TestPinnedRooms`. All lanes were now judged at the end, so the query no longer took the full pass, and its report lacked the note that says so. The culprit was the same. That note already depends on the sweeper's progress, but the aim was to change no answer.

## Wrong guesses

- **That the question with few replays had its bound inside a partition, and made haste.** Those look alike, but replay 11,000 to 37,000 events here. Only the generator's plan showed that its bound lay 44,000 events after one.
- **That where rounds end changes nothing in a report.** It changes when a lane is ended, and so whether the full pass is taken.

## What stands in the way

- **Just after a partition,** only a snapshot at the healing is missing. That needs no new format, and would make these questions as fast as any. It is the next thing to try.
- **Inside one, with haste,** only keys with damage or a float need a verdict. Yet every step is read, numbered in each round, and tied into stretches for each pair. To leave the others out needs the keys that events tie to those, and a proof that no report uses a later finding.
- **Inside one, with no haste,** the replays are the answer's own. [The sweeper would have to record which events commute](bugs/until-inside-a-partition-replays-it-all.md). Each pair also still takes one core, however many there are.
