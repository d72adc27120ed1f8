# Making a deploy cheap

When twelve servers handed 24,000 logs to twelve others, saving all but stopped for nearly a minute. As many new logs took a few seconds.

The load is real Go recorders at 10,000 records a second, which take a snapshot, close, open elsewhere and restore. Six nodes share two cores, and the recorders two more. It doesn't read the records back.
Other work ran on those cores throughout, at a load average of 100 to 300 on 32. One program's wait varied from 19 to 32 s, so only the counts are firm.

## What was wrong

The first guess was the checkpoint and the read that each existing log cost. Batching them took off only a quarter. Counting the claims showed the rest: **the work was done three or four times.**
24,000 closes reached the nodes as 87,000. A recorder asked a second coordinator after 60 ms and a quarter of a millisecond for each of its own logs. It knew nothing of the other recorders' queues, so the slower the nodes were, the more it asked.

## What was tried

One run each, and each row adds to the one above. The CPU is all that the nodes used until they had caught up.

| | Longest wait | In other rooms | CPU-s | Counts |
| --- | --- | --- | --- | --- |
| As it was, cut short with most logs still behind | 53 s | 6.5 s | 107 | 140,000 reads and checkpoints |
| Tails in batches, and none for an opening that will wait for a close. Declarations are admitted apart. A coordinator that shows signs of life gets up to 4 s. | 39 s | 11.6 s | 100 | 1,145 calls for tails, and 18,000 or so for signs of life |
| Logs and claims are encoded without reflection. One sign of life serves all of a recorder's calls, and the 4 s limit is gone. | 19, 26 s | 9.4, 11.6 s | 57, 77 | The CBOR library had been 42% of the profile |
| A node's calls about many logs take turns | 22, 29 s | 2.4, 2.5 s | 67, 75 | Six declarations in ten are still repeated |
| A recorder's patience follows how long its calls took. Declarations get no runs back. | 6 s | 1.1 s | 28 | 38 cancelled calls, from over 600 |

The middle rows also had [a checkpoint at each run's last record](../experiments/closing-checkpoint/README.md), which was left out.
Without it, in turn with e290307b:

| | Longest wait | In other rooms | CPU-s |
| --- | --- | --- | --- |
| Old, cut short each time | Over 52, 55, 52 s | 6.8, 6.2, 7.0 s | Over 110, 115, 111 |
| New | 18, 13, 13 s | 0.7, 0.9, 0.8 s | 45, 46, 55 |

Two more runs, at bf6b41a5, took **32 s** at a load average of 330 and 19 s at 230. In the first some polls passed their 8 s and were made again.
Admitting a quarter as many declarations and half as many openings at once should prevent that. It gave 21 and 16 s beside the 19, which is no clear gain, so it wasn't kept.

With three nodes on those two cores and 40,000 logs, as 240,000 are to twelve cores, but only 17,000 records a second, one run each:

| | Longest wait | Aim |
| --- | --- | --- |
| All move within two minutes | 2.4 s; 0.4 to 1.4 s in the other four fifths of it | 2 s |
| All move at once | 20 s, with the nodes getting about one core | 10 s, at twelve times that rate |

**Both aims are missed here.** In the slow move a call has one or two logs, so batching gains little: a move costs the nodes 2.6 ms, and a third of the openings go to a second node after their 60 ms.

## Why it is safe

The polls and their quorums are as they were. A tail is one node's checkpoint taken over its own unbroken records, and counts only where the merged log has that very stretch, sound and trusted. Any other log is read as before, as are all on a node of cfadaba.
In 200 fault schedules each such tail was also worked out the old way: 466 were equal, none differed, and in 62 the old way returned an error.

An empty `Declare` is the sign of life, so no method was needed. It fails on a node whose peers have been silent for 2 s. That is a cost: a large batch waits a few seconds for a coordinator that is cut off from its peers, where it waited under one. A few logs wait no longer than before.

**A race got likelier.** A poll cancels its last calls once enough nodes have answered, sometimes before one has left. With quicker declarations a third node lacked a run's base often enough to fail `TestFollowNoticesALateTail` in 2 runs of 66. A claim now outlasts its poll for its first 20 ms, and 475 runs passed.

## A fleet's start, starved by sweepers

On separate machines, with three nodes of four cores of which one was killed, and four sweepers, `bench load --rate 300000 --rooms 54000 --senders 280 --small --replicas 3,4,5` failed. After two minutes a node knew 157,000 of the 216,000 logs. With the sweepers stopped all were open in 35 s.

The first guess, a turn held while waiting for the dead node, was wrong: calls to it fail at once. Goroutine dumps of a smaller run on one machine showed two queues, and its profile a third cause.

| Cause | Rule | Test |
| --- | --- | --- |
| Each head searched every lagging recorder's partitions under the roll's one lock, which was 19% of the profile. 547 heads waited for it, and behind them the claims, each holding its turn. So recorders went on lagging. | 1. One reader at a time waits for that lock. A head skips recorders that can't lower its times, and a claim takes its turn afterwards. | `TestAnOpeningPassesACrowdOfReaders` |
| A turn lasts through a write to the disk, and a call of a few dozen logs took a whole one. 318 calls waited for four turns. The turns above had brought this in. | 2. Calls share a turn, up to 256 logs. | `TestSmallCallsShareAPlaceInLine` |
| All rooms are new, so sweepers make their first visits just then. | 3. While over 4,096 logs wait to be admitted, sweepers get 500 small calls a second for each core. | `TestOnlySweepersGiveWayAndOnlyWhileOpeningsQueue` |

Each test failed without its rule. **On the same machines, with all three, the longest acknowledgement of the start was 16 s**, and then under 2 s. That is one run each way, and still over the 10 s that capture may lag.

On one machine the load was 160,000 logs and 60,000 records a second, with two sweepers, three cores for each live node and no delay on the network. Each cell has three rounds, run in turn.

| | Seconds until no opening waits | Until under 200 declarations do | A node's CPU-s | Its failed openings, in calls |
| --- | --- | --- | --- | --- |
| e290307b, before the turns | 4, 29, 26 | 14, 57, 53 | 42, 51, 54 | 739, 586, 717 |
| c8ebb8f8, before these rules | 4, 46, 27 | 17, over 66, 60 | 39, over 43, 51 | 5, 277, 219 |
| Rule 1 | 4, 32, 24 | 32, 45, 32 | 42, 44, 32 | 0, 251, 212 |
| Rules 1 and 2 | 16, 24, 29 | 31, 38, 37 | 32, 38, 38 | 135, 226, 388 |
| All three | 15, 21, 18 | 33, 24, 26 | 35, 26, 28 | 150, 295, 248 |

This is weak evidence. Other work shared the cores, at a load average of 80 to 115 in the first three runs and 155 to 230 in the rest. With the lighter load nothing was starved, and no run went on for two minutes. e290307b wasn't run on separate machines.
The deploy of 24,000 logs above, run once more with all three rules, kept within its 26 s.

Rule 3 delays a sweeper's findings while a fleet starts, by an amount that wasn't measured. A roll call that has waited for a recorder takes the roll's lock again without queuing as a reader, so a crowd of those could still delay claims.

## What is left

- A move is still five or six polls of five candidates each: the screen, the claim, the base, the first restore and the old run's close. Each claim saves its room to the index, which is 10% of the profile.
- **A log's 10,000th run is still slower than its first.** At 2,000 runs a load took 30 ms against 17, an opening on another server 0.84 s against 0.1, and `bisect` 0.51 s against 0.04. A fifth of the load was copying all runs to describe the last, which is gone. A third is writing all past runs under one key at each save, which needs a new stored format. Readers and other servers' openings still get every run.
