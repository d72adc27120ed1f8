# How the earliest split is defined and found

## The problem

Two facts from the model room rule out the obvious tool. Busy replicas never pass through the same cut, and about four wrong writes in five are erased by a later write. A bisection over state hashes therefore has nothing to compare, and when it is given constructed cuts it names a later event, or none.

The prior art splits the same way. `git bisect` and Cannon assume that bad stays bad. BoLD survives healing by bisecting a commitment to the whole sequence, which needs a total order. Spring compares every block of checksums, inside a window. The lesson we took is BoLD's: search something that can't heal. Here that is "a split has been found by now", and making it takes one look at every event.

## Options

| | Exact for healed splits | Cost of a query | Kept as |
| --- | --- | --- | --- |
| Bisect state hashes at constructed cuts | No | About 20 probes | `--quick`, the early lead, and a check on the sweeper before `agree` |
| Replay everything | Yes | Every record | `--exhaustive` |
| Compare records, and replay those that disagree | Yes | 30% of the records of a busy room (7.3M of 24M) | The examination |
| The same, done ahead by a sweeper | Yes | A few hundred replays | The default |

The starting design had bisection as step 2 of every query. It turned out to add nothing to an exact verdict. Even with the lasting split in hand, everything before it must be examined for a healed one, and everything after it too: a duplicate ranks by its original, so the last record of a log can hold the earliest culprit, and `healed` is judged at the end.

## Pairs, not all replicas at once

I first drew one window across all replicas, since five replicas make ten pairs. I dropped that on paper, for three reasons.

- A query may name any subset. With one window for all, the cuts would come from another replica's log than an unswept query on that subset uses, and the faint cases would differ between swept and unswept.
- Replicas join, leave and roll back. A window over all of them needs a rule for each change of membership. A pair of lives needs none.
- The extra cost is mostly shared. Records are decoded once and replayed once, whichever pair asks.

The price is real: in the profile of a three-replica scan, joining and dividing take about 40% of the CPU, and that part grows with the number of pairs. It is also why a verdict needs a step that merges the pairs' findings, and that step had the most bugs.

## Where windows end

A window ends at a multiple of 512 on the first replica, if the other straddles that cut by at most half the largest power of two that divides the position. The rule looks only at the two logs, so a sweeper that stops anywhere, and a query that starts anywhere, cut the same windows. It needs no setting for the rate of events or for partitions: a room at 20,000 events a second gets longer windows, and a partition is stepped over.

My first rule compared the overlap with the length of the window so far. That depends on where the last window ended, and the sweeper also stops wherever two replicas happen to hold the same cut, so results would have depended on its timing.

## Finding the pair that doesn't commute

The starting design swaps neighbours from one order toward the other, and warns of 400,000 replays. Put the swaps in a fixed sequence instead: move the first order's first event to the front, then its second, and so on. The result differs at the two ends of that path, so two bisections find a swap that changes it, in O(n log n) replays. That swap matters to the final value by construction, which an earlier idea (bisecting prefixes) didn't give once events touch several keys. The state before the swap is stored with the finding, so a query proves it in four replays.

## No state for each key

Drift is a key that a record doesn't find as the last one left it. Remembering every key's last value would cost gigabytes across 60,000 rooms, and would have to be rebuilt at each failover. But a drifted key is also unequal to the other replica's, so the comparison finds it anyway, and a backward scan then places it. Healthy rooms pay nothing.

That missed one case, which the benchmark found: a second drift of a counter that already differs. A damaged key now keeps a digest of both values.

## What the oracle showed to be wrong

The first run failed in 7 of 34 scenarios. The kinds of mistake:

- **A harmless repeat poisoned constructed cuts.** It was replayed as an event, failed to reproduce, and made the key "unsure", which hid a lasting merge bug: a false `agree`.
- **"Did they differ at `--since`?" from the healing event** was too coarse, since a key heals somewhere inside a burst. It is now the same question as `--until`, asked of the history before the range. That deleted more code than it added.
- **Every restore began a new life.** Two restarts close together left a sliver of events that no pair compared, and the later, innocent restart was blamed. A restore that changes nothing now changes nothing.
- **Ranking across pairs wasn't transitive**, because a skipped event ranks differently on each replica. The search looped for ever.
- **Two faults in one burst** hid each other's healing, so each is now replayed forward by itself.

The rest are in the journal entry on the oracle.
