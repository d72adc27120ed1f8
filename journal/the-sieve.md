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

## Figures

**These are single runs, on four threads of a machine with a load of 140 to 210.** The same work took 26 µs an event once and 37 a minute later, so they show little more than a direction. Nothing was measured on 32 cores, nor for the sweeper or `bench fleet`.

`go test ./internal/debug/pass -run - -bench Unswept -benchtime 1x -export FILE` times the pass alone, and both ways found the same splits in each room. The rooms are from `bench room --events 2000000 --seed 35`. All but the first were cut to 700,000 events, or to 300,000 for big values and state keys. So faults, moves and partitions lie far closer together than in a week.

| Room | Rounds: s | CPU, µs an event | With sieves: s | CPU |
| --- | --- | --- | --- | --- |
| Plain | 41.2 | 13.6 | 22.6 | 9.7 |
| Batches | 10.6 | 26.0 | 5.3 | 17.4 |
| Own hashes | 5.8 | 16.6 | 3.0 | 12.0 |
| Five replicas | 10.9 | 26.4 | 4.8 | 16.9 |
| Big values | 6.5 | 62.9 | 4.4 | 43.6 |
| Checks, repeats and moves | 5.2 | 13.3 | 5.2 | 13.5 |
| State keys | 11.7 | 55.3 | 9.7 | 53.6 |
| `many-splits` | 9.0 | 20.9 | 6.6 | 19.0 |
| `hot-key` | 8.0 | 15.7 | 7.4 | 15.8 |
| `fast`, at first | 15.2 | 26.3 | 26.4 | 40.5 |
| `fast`, with a stricter test for a partition | 20.1 | 37.3 | 15.1 | 30.0 |

At first any window that lacked 1,024 events passed for the start of a partition, and a fast room may have as many in flight. That is a guess at why it was slower, since that run had no profile. Afterwards the sieves took 3% of its CPU.

Sieves made up to 13% more replays than rounds. Through a reducer command that may make a room slower, which wasn't measured.

By profiles, sifting alone took 3.9 µs an event in a healthy room: 1.1 to decode, 1.4 to number and 0.8 to replay. With faults it took 5.8. **The goal of 2.4 is missed.**

In whole rooms of 976 windows the audit held for 845 landings (healthy), 801 (own hashes), 765 (batches) and 441 (checks, repeats and moves). Why the last lands so seldom wasn't traced. It also held for 129,305 landings in the campaign's rooms of seeds 3500 and 3501, 1,344 of them with damaged keys, and for 3,055 in 100 busy rooms served as blocks.

## Preludes

The search for what a log began with read each log apart, through the cache, and so decoded every block once for each replica. `timeline.Skim` reads segments of all logs side by side, on all cores and past the cache, and hands their digests over in order.

Whole unswept `bisect`s of `bench room --events 1500000 --seed 351` (400,000 for state keys), from an export. Old and new ran at the same time on five cores that other work used too, once each. The reports were equal.

| CPU-s | Rounds | Sieves and skims |
| --- | --- | --- |
| Plain | 36.0 | 21.1 |
| `healthy` | 27.2 | 13.4 |
| Own hashes | 39.2 | 23.4 |
| Five replicas | 65.5 | 27.3 |
| Batches | 76.1 | 71.1 |
| State keys | 26.4 | 25.6 |
| `hot-key` | 23.7 | 23.8 |
| Checks, repeats and moves | 39.6 | 45.9 |

**With checks, repeats and moves it takes 16% more**, as it did in an earlier run. Yet 550 of its 732 windows land. The sieves take a quarter of the CPU, and reads through the cache still take a third. Those weren't traced. Dropping the lead whenever a course ends early gained nothing.

At first a window counted as a miss only if it left three quarters of its events to the judge. `many-splits` then took 94 CPU-s against 71, and copying those events was a ninth of a profile. The limit is a third.

A sieve leaves a reducer's error for a round to find. It used to go on to its next event, though, so a command that hangs would have cost a timeout for each. The first failure ends all sifting.

## A first sweep

The index was built after the pass, so that no split would wait for it. That was a wrong guess: with no index, each search for a cold key reads all the history. At 400 million events a listing took two minutes for each such key, and left the index no time. It is built in step with the pass, and the full listing waits for it.

One run each of 12 million events, 286 MB, from an export with 2 ms added to each call:

| | MB read | MB of marks written |
| --- | --- | --- |
| The index last; stopped before that was whole | 5,611 | 202 |
| The index after each visit, in one skim with the preludes | 2,344 | 578 |

Each extension stores the lists of values again, so a backlog is indexed 256 segments at a time. That last form wasn't measured. Both runs got under two cores and took about 100 s, so they show nothing about time.

Sorting the origins for each snapshot was 2.9 of the 18 CPU-s on the pass's own goroutine, so their order is kept. On separate machines a sweeper used 2.8 of eight cores. So there are half as many sieves again as cores, they go as far ahead as a query's, and a visit lands what has been sifted before it ends. Those gains aren't measured either.

**A short room pays for all that.** On 1.5 million events, too few to index early, one run of each side by side took 33.6 CPU-s against 28.4. On a cluster that shared five busy cores, a sweeper took 155 CPU-s and 102 s for 5 million events.

## What is left

- The sweeper leaps only in a backlog. Its visits that merely follow the logs don't use the sieve.
- An unswept query has no index, so its searches for cold keys still read the room many times. Its preludes decode it a second time.
- The pass, the skim and the saving of marks take turns.
- No window lands while a check's change is unexplained, a hole is undecided or over 4,096 keys differ. Nor does one with a thinned key, a late parent or a whole state. A cold drift in a room with checks may so keep the pass to rounds for good.
