# State, differences and alerts without snapshots

No whole state is stored, yet `state`, `diff` and `bisect --hash` need one, or its hash, at any cut.

Figures are from `splitpoint bench room` (three replicas; the state is 31 MB at 10M events) on a three-node loopback cluster, with `GOMAXPROCS=6`, on a shared 32-core machine at a load of 13 to 36. Each is one run.

## Reading backwards

A forward scan always reads the whole log. A backward one keeps the first value that it meets for each key, and the state hash is a sum over keys, so it knows when it has them all.

I expected that to make `state` quick. With Zipf keys it doesn't: some key is nearly as old as the room, and after a drift the sum never matches. It pays for `--key`, which stops at that key's last write, and for rooms with few keys.

`diff --quick` stops sooner, once the differences found add up to the difference in the hashes. It is not the default, because a drift that only no-op events have touched is in neither hash.

| | 10,000 events | 1M | 10M |
| --- | --- | --- | --- |
| `replicas` | 0.01 s | 0.01 s | 0.01 s |
| `show` | 0.08 s | 0.09 s | 0.16 s |
| `cat`, 101 records | 0.03 s | 0.04 s | 0.04 s |
| `state --key`, mid-room | 0.04 s | 0.15 s | 0.13 s |
| `state` | 0.08 s, 41 MB | 1.6 s, 388 MB | 9.1 s, 620 MB |
| `diff` | 0.10 s, 49 MB | 2.3 s, 658 MB | 13 s, 1.3 GB |
| `diff --quick`, in a room with drifts | 0.10 s | 2.2 s | 17 s |
| `cat` | 0.07 s, 43 MB | 1.4 s, 238 MB | 10 s, 276 MB |
| `replay` | 0.06 s, 45 MB | 3.2 s, 246 MB | 22 s, 423 MB |
| `bisect --hash`, old hashes | 0.19 s | 1.6 s | 8.1 s |
| The same with `--around` | 0.17 s | 0.28 s | 0.36 s |

At 1.2M events, before the room's first drift, `diff --quick` took 0.09 s against 1.9 s. In a profile of `state`, 48% is decoding blocks, which hold all three replicas, and 24% is the collector. A source that decoded one replica would be the next gain.

With the verdict's 640 MB cache, `cat` held 846 MB on 1M events and `diff` 3.9 GB on 10M. A 96 MB cache and two reads ahead gave 213 MB and 1.2 GB; `cat` was no slower, and `diff` took 17 s against 13 s. What still grows is the state.

## The matching cut

The first version took the intersection of the replicas' cuts. That leaves out the very event that one of them skipped, so `diff` said that nothing differed. No test caught it: a page did, whose probes all matched under a verdict of `skipped`. The cuts' holes are now filled first, and every kind of split is tested. The same mistake made the probe at a room's end read from the skip onward: `bisect --html` on 10M events took 6.7 s and read 385 MB, against 0.8 s and 19 MB.

## Two hashes

A hash has no index, so the search reads outward from `--around`, or back from the end. A window around the time would be simpler, but clocks are wrong, and "not found" would then mean nothing. What is done with the two places is in [pages.md](pages.md).
