# The sieve

## The problem

A round matches and judges on one core, and costs 9 to 14 µs of CPU an event. So an unswept week of 400 million events takes half an hour on any machine. The goal is 30 s on 32 cores, which leaves 2.4 µs of CPU an event, and 75 ns on the pass's own goroutine.

## The prototype

It cut the logs into windows, and had all cores say of each whether it was calm. The pass leapt over those, and went through the others by rounds. Its figures are from cfadaba, with 20 million events on seven cores, each on top of the last:

| | s | CPU-s |
| --- | --- | --- |
| Rounds | 93 | 176 |
| Windows of 2,048 | 27 | 129 |
| A partition as one window | 22 | 118 |
| Filters of keys, for the searches for cold ones | 18 | 98 |

Sifting took 3.0 µs an event in windows of 2,048, and 4.1 in windows of 8,192. On the sweeper's small visits it saved 17%.

It gave up on a whole window for one check, repeat, own hash or fault. A room in which it seldom landed took 30% more CPU than rounds. Its first version also gave up on a batch on a damaged key, and 2% of batches took all its gain. It refused the first release's runs, for which the campaign's logs pass, so the campaign never leapt.

## What was built

**The sieve takes events out, and doesn't judge a window.** It drops the groups of keys that are calm, and leaves the rest as steps. The landing ends with an ordinary `Settle`. So a fault costs its group and not its window, and a new rule about faults needs no copy in the sieve.

| Feature | How |
| --- | --- |
| A damaged key | Its stretches are replayed in the other lane's order. Every event of its group is verified, which is more than the judge does where batches tie many keys. |
| A repeat | It must find each key as the lane left it. |
| A check | It implies a hash for the window's start, which the landing compares with the lane's. |
| Own hashes | The judge gets only the comparisons that aren't overwritten by later ones. |
| A rounded run | The sieve replays strictly, and leaves a group to the judge if rounding could matter. |
| A partition | One window, of at most 524,288 records. |
| A room that seldom lands | The sieves' lead shrinks, and then they pause, for twice as long each time. |
| A log that is rearranged meanwhile | Reads past the cache end at chain hashes, which the next read must bear out. |

There are no leaps where a start is odd, or in the full pass, since there it may matter where rounds end.

**The audit** does each landing again by a round, and compares the whole states but for the counts of replays. It doesn't compare the sweeper's evidence. The campaign and the pass's tests always run it, and each has a test that fails if no leaps happen.

FIGURES

## What is left

- The sweeper leaps only in a backlog. Its visits that merely follow the logs don't use the sieve.
- The prototype's filters of keys, and its decoder that shares twins, aren't ported.
- No window lands while a check's change is unexplained, a hole is undecided or over 4,096 keys differ. Nor does one with a thinned key, a late parent or a whole state. A cold drift in a room with checks may so keep the pass to rounds for good.
- The search for what a log with no opening restore began with reads each log apart, and so decodes every block once for each replica. In a room of 6 million records it took 18 million through the cache, and 36 million with faults. That is about half of an unswept `bisect`'s CPU.
