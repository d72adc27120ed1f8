# A reducer with two outcomes

## The problem

A model tester gave the debugger its replicas' own reducer, which broke ties by a Go map's order. One history got five answers, and 14 of 50 runs blamed a replica. A two-replica history, with odds of one in eight, gave `disputed` in 37 of 100 runs, `misapplied` in 39 and an error in 24. The judge replayed a record up to three times and the checker twice, so each step went by luck.

## Options

Only the last was built. The others' costs are reasoned.

| Option | Why not |
| --- | --- |
| Repeat every replay that departs from its record | A bad deploy or a wrong reducer makes every record depart: 64 times the work, where it is already worst. |
| Once the reducer has varied, pass over the room again with every departure repeated | The sweeper and each query would lose their marks, which is hours in a long room. |
| Repeat only the culprit, and rename it | A lucky replay also makes splits that aren't there, and one event is found under several names, one for each replica that lost the toss. |
| **Repeat the culprit. If it varies, collect all findings again by one rule.** | Chosen. The marks stay. A sound reducer pays 64 calls for a `misapplied`, and up to 256 for an `order`. |

The rule is in `verdict/collect_varying.go`. It replaced the checker's second run and its error, and the 16 replays of a dispute in `--check-fix`.

## Results

Both histories now give one answer in 50 runs of 50: `disputed` and `nondeterministic`, at the first event whose records differ. The tests use a reducer that counts its calls, at every phase of odds of one in 2, 3 and 8, so that they need no luck themselves.

A Python command that goes by a set's order had replica a blamed in 52 runs of 100 and b in 48. It is now the finding in all 100.

The cost shows with a command, since seven more copies start. On four cores of a busy machine, a `misapplied` verdict through Python went from 0.24 s to 0.7 s (two rounds of ten runs each).

## What went wrong on the way

- The sweeper never writes up a difference that replay can't explain, so it listed nothing when both lucky replays matched their records. It now repeats that stretch's events.
- A listing is made again every ten seconds, and one in 5,000 would miss the rare outcome and blame a replica. So an event that was listed as varying stays so.
- All 64 replays went to one copy of a command, and Python fixes the order of a set for each process. They now go round eight copies, the most that the manual allows, which start side by side. More would miss less than one in 128, for a further start-up in each query.

## What is left

- A whole state is lost to replay at an earlier event that varies, also one which the replicas got alike. Until the next snapshot nothing can be repeated, so a later split is a plain `disputed`, or is refused.
- If one stretch holds both a varying event and two that don't commute, either may be named.
- A stretch is read for 192 records either way. A longer one is refused as `undecided`.
