# The big room on the second core

[The new core](verdict-core.md) had been measured on [20 million events and one machine](verdict-cost.md). This is the room of 400 million, on separate 8-core machines under full load, by the method in [Figures of earlier releases](earlier-figures.md#verdicts). The first runs missed the targets for time and replays. [The later ones](#how-the-targets-were-met) meet them. The sweeper's is still missed.

## The first runs

At cdc9f11, under one load of a million records a second, all 381 million of which read back. The columns are p50 / p99 / worst, of the 152 to 164 queries in 200 that end in a split.

| Seed | | ms | Replays | MB |
| --- | --- | --- | --- | --- |
| 1 | A node paused | 109 / 238 / 251 | 558 / 2,934 / 3,068 | 1.1 / 3.8 / 4.2 |
| 2 | | 116 / 276 / 300 | 640 / 2,197 / 3,225 | 1.1 / 3.4 / 4.0 |
| 3 | | 102 / 216 / 226 | 629 / 1,835 / 1,837 | 1.1 / 2.6 / 3.7 |
| 4 | Then killed | 118 / 279 / 322 | 681 / 2,674 / 2,853 | 1.1 / 2.9 / 3.2 |
| 5 | | 135 / 340 / 341 | 560 / 2,463 / 2,878 | 1.2 / 2.9 / 3.4 |
| 6 | | 109 / 237 / 244 | 606 / 1,892 / 1,982 | 1.1 / 2.6 / 2.7 |
| 7 | 2 s after a new reducer | 137 / 267 / 284 | 967 / 8,947 / 14,900 | 1.1 / 3.1 / 3.4 |
| 8 | 40 s after | 129 / 414 / 439 | 614 / 33,875 / 35,047 | 1.3 / 3.2 / 3.3 |
| | The first core, at 61e78f2 | 64-72 / 115-160 / 167 | p99 1,156-1,238 | p99 2.6-3.0 |

The first core's row is from other machines, whose nodes had the room cached. Here they had about 3 GB of 11 cached before the load, so the comparison is somewhat unkind. The new reducer differed in its name alone. During seeds 1 to 3, eight more queries ran from another machine, for the count of replays below.

## What was mended first

Traces of the calls, on rooms of 4 and 40 million events on the same cluster. It was busy recording or sweeping, so these times are rough.

| Cause | Change | By itself |
| --- | --- | --- |
| The rewrite had dropped the step that guesses a query's reads. The snapshot, the tail, the logs' ends and each candidate split were fetched one after another. | `foresee.go` again, from the book's incidents | Six queries, the median of three tries: 168, 85, 245, 149, 251, 162 ms to 159, 72, 271, 111, 205, 110 |
| `--since` read near each older split. That was the third query above. | Counting, as in [the other entry](verdict-cost.md#the-20-million-event-room) | 271 ms to 85, on a quieter cluster |
| To rank a drift on a replica that had ever skipped an event, each of its holes was searched for in the whole history: some 40 checkpoints and 110 ms apiece. | A donor's checkpoint that lies within the filled cut fills them all | 550 ms and 6.5 MB to 120-210 ms and 1.3-1.8 MB |
| The sweeper traced a cold key back once for each replica, over the same blocks. | One search of a segment serves all logs | Not timed alone. Late in the big room a trace still stops the sweep for about a minute. |

My first cure for the holes took the donor's cut 512 events back, all or nothing. On 40 million events it failed for a drift at which the donor was further ahead than that, and the p99 stayed at 394 ms. It now goes back sixteen times as far at each try.

The 40-million room, with every node up and no other load:

| | Queries | ms | Replays | MB |
| --- | --- | --- | --- | --- |
| With the guesses, on marks that didn't hold a cold repeat's key | 100 | 208 / 8,269 / 8,269 | 776 / 858,732 / 858,732 | 11 / 53 / 53 |
| Swept again, and the first cure | 150 | 93 / 394 / 2,236 | 739 / 1,758 / 2,248 | 1.2 / 5.4 / 14.2 |
| At cdc9f11 | 200 | 88 / 365 / 2,705 | 760 / 1,426 / 1,537 | 1.3 / 6.3 / 11.5 |

The worst of each is an `--until` in or just after a partition, which is not mended. None of the big room's 1,600 queries was slow in that way.

The room was swept three times, twice in part. The marks' layout changed once. Then a kind of split was removed, which renumbered the others under the same version, so that the checker refused the stored culprits and queries started afresh. The last sweep took 31 minutes on 2.4 cores, at 200,000 to 340,000 events a second between traces.

## What those runs missed

**Time.** With a bound and no load, a query spends about 25 ms on connecting and the book, 25 to 60 on one batch of reads, up to 50 on the tail, and 15 outside the verdict. Page faults on the fresh heap can double the last two. Snapshots lie 16,384 events apart and take 30 kB. Half that stride would halve the tail, and needs another sweep to measure.

**Replays.** The tail at a live end is only 100 to 900 events. But hot keys differ for good, so all their stretches go to the judge. Of 13,900 replays in eight queries:

| | Share |
| --- | --- |
| The screen | 33% |
| Both orders of each unequal stretch, for each pair that differs | 29% |
| The judge's own check of records, mostly at the end | 16% |
| The exam, and the reducer's trial | About 18% |

Two pairs ask nearly the same, so a query could share replays by event and inputs. The checker and the test for a steady reducer must not. I didn't build it.

**A new reducer** keeps the marks, as designed. What costs is the restart: one sweeper needs 100 s to open 60,000 rooms, and the busy room waits its turn. A second sweeper, restarted later, might hide that. I didn't try it.

**The sweeper**, at a million records a second. Each is one run, with every node up and then with one killed, on the same machines.

| | Cores | GB | `agree` on 60 live rooms: median, ms | Worst, ms | Most replays |
| --- | --- | --- | --- | --- | --- |
| 74d6922 | 4.6; 5.5 | 2.6 | 193; 160 | 867; 1,171 | 38,365; 81,885 |
| fb16ec3, the first release | 2.0; 2.0 | 2.2 | 148; 151 | 331; 438 | 1,537; 1,968 |
| b087c65 | 5.3; 5.7 | 2.6 | 224; 184 | 560; 2,288 | 23,805; 107,908 |
| Entries reused (f865c12) | 4.5; 5.5 | 2.7 | 179; 333 | 657; 2,220 | 28,875; 92,529 |
| ... and 1 GB more heap | 4.3; 5.0 | 3.6 | 235; 201 | 642; 2,182 | 29,118; 111,874 |

At 74d6922 the collector took 38%, the match 20%, reading 13%, listing 7% and saving 5%. The sweeper allocated 590 MB a second over 8 million live objects. Entries were a sixth of that, but the gain from reusing them is within the noise between runs. I expected the larger heap to save most of a core. It saved a third of one, and was not kept.

In these runs a sender took 12.1 to 12.6 CPU-s per million records, and 10.1 to 10.5 with the first release. Two senders then fell up to 12 s behind their schedule at times, so the big room's load had three. I didn't look for the cause.

## How the targets were met

The room was recorded and swept again (37 minutes), on like machines. Something took their page cache back, so the nodes held 1 GB of 12. All 4,600 answers under load were right, and every load read back. The columns are p50 / p99 / worst, of the queries that end in a split.

| The debugger and the sweeper | Seeds | | ms | Replays, p99 |
| --- | --- | --- | --- | --- |
| Haste, and snapshots 8,192 events apart | 21-23 | Paused as the logs opened | 139 / 351 / 396; 121 / 281 / 292; 196 / 373 / 385 | 744, 698, 694 |
| ... and cuts worked out beside the pass (a4382a1) | 24-26 | Paused | 124 / 211 / 234; 129 / 231 / 257; 110 / 257 / 265 | 650, 686, 782 |
| ... and a checkpoint parsed once, donors fetched early, no cgo (2740daa) | 27-29 | Killed | 92 / 165 / 225; 113 / 191 / 234; 103 / 187 / 192 | 764, 556, 638 |
| The same | 30-31 | A new reducer | 92 / 183 / 200; 94 / 194 / 3,195 | 1,716, **5,770** |
| An overdue busy room gets only every other turn | 32-34 | A new reducer, from 10 s on | 99 / 187 / 232; 107 / 227 / 230; 91 / 202 / 223 | 1,430, **4,700**, 1,266 |
| No more visits at once while goroutines wait for cores | 35-37 | A new reducer | 98 / 235 / 274; 98 / 194 / 198; 99 / 215 / 235 | **2,992, 4,018**, 624 |
| A room with no visit yet goes after the known busy ones (db2b5e0) | 38-40 | A new reducer | 106 / 230 / 323; 121 / 206 / 208; 129 / 227 / 295 | 612, 576, 686 |
| The same | 41-43 | Paused | 93 / 181 / 184; 92 / 194 / 240; 102 / 220 / 232 | 866, 560, 784 |

The first row's load began as the node was paused, and its acknowledgements took up to 14 s, so part of the second row's gain is a calmer cluster. With no load, the same 60 queries went from 135 ms to 106 at the median.

**Replays: haste, and not a memo.** I had meant to share replays between pairs, which would have saved about 40%. But four in five of them looked for a new split in the tail, and if the book has one that lasts, no later one can be named. So the judge then only follows the known damage, and the query goes over the tail again if that turns out not to settle it. It first counted a difference with no cause as lasting, which a later split may answer for. The campaign found that as a needless refusal.

**Time: a trace of the main goroutine, not a profile.** The profile was flat, at 200 ms of CPU on eight cores. The trace showed up to 60 ms after the pass, in which cuts were worked out and events located one after another, each from a checkpoint 8,192 records back. All of that can be guessed from the book, so it now runs beside the pass. What is left of a typical 100 ms: 13 to start the process, 25 to connect and read the book, 25 for one batch of reads, and 10 to 40 for the tail.

**The sweeper's start: two wrong guesses.** The big room lagged by up to 15 s, and I blamed the busy lane's fall back to first come, first served, and then 512 quiet visits sharing the cores. Both changes are sound, and neither showed a clear gain by itself. The cause was that a node calls any room busy whose log has just passed a multiple of 1,024, which at this load hundreds of quiet ones do each second. A room that had had no visit then counted as infinitely far behind.

Not tried: snapshots every 4,096 events. Checkpoints lie 8,192 apart in this room, so the reads would stay as they are.
