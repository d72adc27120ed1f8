# The sweeper's long day

## The problem

No day had run for longer than 80 s. In `bench day --scale 0.05 --duration 8m --pages 0.3 --seed 21` the sweeper's CPU, memory and lag grew to the end, and so did the nodes' work for it. On separate machines the busiest room had a million records with no marks, and a page there took 8 to 10 s.

All local figures are single runs on four shared cores of an AMD EPYC, which the nodes and senders use too. One real server in nine is sick at such a scale, so visits are most of the work. Compilers ran beside the middle of the first run, on up to 0.4 cores.

| By quarter | a26a5d86 | 6c53d215 |
| --- | --- | --- |
| The sweeper's cores | 0.68, 1.06, 1.67, 1.62 | 0.48, 0.70, 0.86, 0.98 |
| Its longest lag, s | 24, 57, 118, 232 | 23, 26, 25, 26 |
| Its memory, GB | 2.0, 3.3, 4.2, 4.5 | 1.6, 2.0, 2.5, 3.1 |
| The nodes' cores for it | 0.18, 0.27, 0.46, 0.47 | 0.14, 0.23, 0.27, 0.39 |
| Splits listed, in healthy servers' rooms | 58 of 58 | 71 of 71 |
| ... in sick servers' | 207 of 214 | 210 of 211 |

The lag is now flat there. **CPU and memory still grow,** more slowly. A restore of an old snapshot takes the pass back to the room's last snapshot of its own, and the rooms are too young to have one. That ends at 8,192 events a room, by reading.

## What grew

A lost server leaves a silent log in each of its rooms. The pass kept all later steps waiting for it, for 16,384 events, and for a closed log until 1,024 steps waited. Each listing judges those for every pair of lanes. After four minutes the usual visit had seven lanes and 670 waiting steps, and ending lanes was 45% of the profile. A listing also rests for ten times as long as it took, which is the likely cause of the lag.

## What each change gains

| Change | By itself |
| --- | --- |
| A lane with no live writer ends once the others have 16 more events. | At scale 0.03 for four minutes: waiting steps from 670 to 165, the last quarter's cores from 1.05 to 0.61, and memory from 2.0 GB to 1.4. Visits pass 24% more records, since more guesses are wrong, so the nodes gain nothing. |
| A visit keeps its first blocks, and its small reads take turns. | At 0.03 for 80 s: the nodes' reads, follows and checkpoints from 3.6 CPU-s to 2.2. Before, visits fetched 4.5 records for each that they passed, a third of them for restores. |
| A room is seeded again at its next block, its wait no longer doubles for ever, and an own hash in a warm-up is no doubt. | Quiet visits from 10,034 to 8,985, and alarmed ones from 1,079 to 1,229. No change in CPU. |
| A watch that has lasted a minute ends that wait too if it never got past its warm-up. | In a test, the longest time with no watch fell from 12 blocks to 2 or fewer. It matters only where visits are behind. |
| A look back lists its blocks in one walk of the index. | None in four minutes. In the eighth, with the other changes, its seeks fell from 14% of the nodes' reads to 9%. On separate machines they had been 29%. |
| A visit doesn't try to follow logs that have had a check or a restore. | Not measured |
| A room with 65,536 unmarked records gets half of one worker at any load. | Only in a test. No local run is that far behind, and on full nodes one worker is too few: see below. |
| Rooms whose records differ go before other alarms, and an alarm keeps its lane through a failed read or a short backlog. | Only in tests, of which none tells the backlog's case apart. On full nodes 3,000 alarms had waited in one line, for 20 visits a second. |
| A sweeper asks the feeds only about its own partitions. | See the next section. |
| Its heap may double up to half of its memory, not to 4 GB. | Not measured. The collector had 44% of the profile below. |

## Several sweepers

They already divided the stream, the watches and the visits. But each read, kept and went through every changed room of the cluster, under its lock. At ten times the load that is 1.6 million names a second for each, by arithmetic. Now three sweepers of a small day streamed 1.25, 1.21 and 1.37 million records, for 11 CPU-s each, and listed every split. Four on separate machines were 40 to 42% busy. A node still goes through all its rooms for each sweeper's reading, which took 0.06 of a core for four.

## Splits that were late or unlisted

- `bisect` refuses the exports of all seven that the first run missed, for a gap or a lost server's log. Six are skips. Three of the rooms were listed as differing, and posted as suspects. The second run's one was listed as differing too.
- The latest in a traced run, 37 s after its alarm, was a skip whose own recorder was silent meanwhile.
- The one listing after 128 s, in [an earlier run](a-stream-that-keeps-up.md#what-is-left), didn't recur. The rest after a slow listing, and a failed read's loss of its lane, could each have caused it.
- A big room's sweeper seemed to wait for two minutes after its last record. At 4 million events that was 46 s: the backlog, two full listings of 4 to 8 s with a skip's grace between, and then 11 s with no visit while its incidents were being proved. No timer was found.

## What failed, and wrong guesses

| Guess | What happened |
| --- | --- |
| Listed rooms' visits are the cost. | They took 7% of a profile. Healthy rooms that a sick server had held took 64%. |
| A visit should share a block's decoded records too. | Decoding fell from 5.5% to 3.6%, and the whole didn't move. Dropped. |
| Fewer visits at once on full cores would finish more. | Run side by side, on two cores each, neither sweeper was full, and nothing changed. Dropped, and still worth a try on full ones. |
| The nodes' seeks are a long day's cost everywhere. | Here the index is in memory, and they are cheap. |

[Marks still outlive their records](bugs/marks-outlive-their-records.md), and [a bound inside a partition](bugs/until-inside-a-partition-replays-it-all.md) is still replayed. Each needs something new in the marks, whose format is frozen. Neither was tried again.

## What stands in the way

**The long day at full size [doesn't hold](bugs/visits-fall-behind-in-a-long-day.md).** At 83ecfbef, which has only the changes to lanes, marks and feeds, two sweepers of eight cores were full after four minutes. They were 988 s behind after 17. The collector took 44%, decoding 18%, ending lanes 11% and the stream 7%. Of 7.5 GB, 2.2 were waiting steps and 2.6 decoded blocks. The busiest rooms got 79 visits for their marks, and 701 waited. A retention of 12 minutes made every room's marks due each 90 s, which a week's doesn't.

With all but the last change to seeds, and four sweepers of eight cores, a day of five minutes listed every split, at a p99 of 12 to 22 s by phase. But their cores rose from 8 to 21, their lag to 160 s, and the nodes' work for them from 4 cores to 12. What waited longest were listed rooms and marks. Each sweeper made about 125 visits a second to rooms in doubt, for about 40 referrals, since a room is visited at each turn until its watch vouches again. A visit cost the nodes about 16 ms of reads: encoding 37%, spelling 29% and looking back 24%. **No number of cores is known to keep up.**

| Target | Now | Profile | In the way |
| --- | --- | --- | --- |
| 0.7 µs a record; 4 with JSON | About 4 at full size in 80 s, and more in a long day; 6 with JSON. Not taken again. | In the last quarter above: visits of rooms in doubt 45%, alarms 9%, proofs 7%, marks 5%, comparing 5%, the collector 12% | Comparing and the product's reducer take 0.72 by themselves. Marks need the pass to read each record again. The stream gives up at a gap or an old snapshot, and each such room costs about five visits. |
| 5% of the nodes' work | 7% in 80 s at scale 0.03 with no node down, 24% in eight minutes, 22% on separate machines before these changes | Of their work for it, encoding takes 26%, looking back 18% and spelling 18%. The stream takes about a tenth at full size. | A node spells short records out and encodes them again for every reader. A sweeper could do that itself, since the chains check the result. That wasn't built. |
| A split listed in 30 s | 21 s in eight minutes here, and 36 s posted in sick servers' rooms. Minutes at full size. | Above | Visits get 5% of a full node. At 15 to 20 ms of a node's time each, that is fewer than lost servers cause. |
| 400 million events from an export in 45 s | [223 million in 17 to 19 s](a-week-unswept.md#the-result) | There | It wasn't run from an export here. |
| `--with all` in 10 µs a record | 45, not taken again | [Hard rooms](hard-rooms.md) | Collation gains nothing on what goes by rounds. |
| Swept questions in 100 ms | [Only the whole room's](a-week-unswept.md#swept-with-a-node-down), not taken again | There | The marks don't say which events commute. |
| Marks and indexes a tenth of the blocks | 7% on the eight-minute day, and about as large as the blocks in a room with many keys | [A stream that keeps up](a-stream-that-keeps-up.md#calm-ranges-marks-and-exports) | Keys and hashes share their rows, and no calm ranges are stored. |
