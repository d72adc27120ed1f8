# The long day

## The problem

The day that steered the project lasted 80 s, and nothing expired in it. Worse, a room was retired after its first fault, so the busiest rooms, which get the most pages, were also the youngest. It showed a page's p99 of 0.2 to 1.1 s. With old rooms the same release takes from 8 s to the 12 where the run gives a question up.

## How a room gets its past

| Option | |
| --- | --- |
| Write blocks into stopped nodes, as `bench aged` does | The fleet's truth would know nothing of them, so no answer could be graded. |
| Run for longer | Ten minutes give a room about a dozen moves. |
| **Run the fleet's own rooms fast, through the real recorders** | 7 million records and 12,000 moves take 41 s. The records' times are those of that minute, and not of a week. |

Old rooms outlive their incidents. So a truth has several faults, and the judge finds the one that a finding names.

**Wrong guesses.** That a sealed gap takes a position. That one `--since` at the moment of healing lies before the room's next record. That two drifts of one key can be told apart without their places, which graded one right listing as wrong. A second reader also found that naming only an earlier split was graded as vague, and not as wrong. The runs below have those last two mistakes.

## Where the time goes

`bench day --long --age 0.25 --duration 200s --pages 3 --retention 4m --patience 12s`, seeds 7321 to 7323, in turn on 32 quiet cores of an AMD EPYC. That is a quarter of the past and a third of the length, so that six runs fit in 40 minutes. "Before" is 1d9e9c60, and "after" 091a9285, with the same recorders. Pages leave out waits for a skipped event, and rooms that a sick server holds. The limit of a page is 33 to 43 ms, and 60 at the p99, [counted as before](where-the-time-goes.md#the-limits-and-how-they-were-counted).

| Three runs each | Before | After | Target |
| --- | --- | --- | --- |
| Runs held | None | None: 1, 1 and 5 questions ran out of time or failed | All |
| Lost | Unknown: nothing was read back | None of 221 million | None |
| Wrong answers | 0 of 14,210 | **1 of 14,192** | None |
| Questions that ran out of time or failed | 204, 225, 266 | 1, 1, 5 | None |
| **A page with a node down: median; p99, ms** | 1,410 to 1,972; over 12,000 | **98 to 124; 560, 744 and 2,586** | 150 |
| ... in old rooms | 3,040 to 5,108; over 12,000 | 189 to 245; 872, 2,010 and 4,115 | |
| ... calm | 1,060 to 1,272; over 12,000 | 67 to 83; 462 to 949 | |
| ... as the node returns | 1,580 to 2,259; over 12,000 | 123 to 177; 1,346 to 2,300 | |
| Pages right: two hashes; `--live`; bare, % | 98.6 to 99.1; 98.2 to 98.6; 89.6 to 93.4 | 98.2 to 99.5; 98.2 to 99.5; 96.9 to 98.2 | 99.5 |
| Healthy rooms that agree, % | 82 to 85 | 97.3 to 99.8 | 99 |
| Splits unlisted, of about 620 | 179, 341, 58 | 7, 5, 5 | None |
| A split is listed, p99, s | 197 to 212 | 74, 31, 68 | 30 |
| The sweeper's lag: first quarter; last, s | 91 to 200; 241 to 353 | 15 to 24; 54 to 109 | Flat |
| Its cores, of three; its memory | 2.7 to 2.9; 18 to 19 GB | 2.3 to 3.0; 9 to 14 GB | 2.5 |
| The nodes' µs a record | 24.4 to 26.5 | 12.7 to 13.4 | 2.3 is the limit |
| An acknowledgement's p99 with a node down, ms | 2,512 to 3,299 | 486 to 945 | 500 |

Before, the questions' own processes took 9 to 13 of the senders' 20 cores, so its acknowledgements and flushes were also short of CPU. After, they take 2 to 5. The host took up to 2.6 cores before, and 0.2 after.

| A page's steps with a node down, after: median; p99, ms | The limit | 7321 | 7322 | 7323 |
| --- | --- | --- | --- | --- |
| Pages | | 300 | 303 | 333 |
| Waiting for the flush | 9 | 17; 564 | 16; 227 | 20; 1,505 |
| Its own work | 2; 17 | 20; 258 | 23; 277 | 28; 1,488 |
| Its process's start and end | 9 | 23; 161 | 22; 104 | 27; 141 |
| Reading records | 2 | 2; 48 | 3; 46 | 4; 151 |
| Waiting for the roll call | 0 to 10 | 0; 76 | 0; 27 | 0; 50 |
| Seeking a time | | 0; 49 | 0; 25 | 0; 40 |

| The nodes' cores, of nine | Before | After |
| --- | --- | --- |
| All | 6.7 to 6.9 | 4.0 to 4.2 |
| Questions | 2.5 to 2.7 | 0.36 to 0.44 |
| Blocks and merges | 1.0 to 1.2 | 1.0 to 1.3 |
| Packs | 0.80 to 0.89 | 1.06 to 1.09, for a seventh more records |
| Repair | 0.56 to 0.77 | 0.32 to 0.62 |
| For the sweeper | 0.42 to 0.72 | 0.27 to 0.28 |

The time on disk and in the network wasn't measured in these runs. The gains were timed alone only on a few shared cores, or by counts: [the stream](the-stream-goes-on.md), [visits](visits-by-what-is-new.md), [ended logs](ended-logs.md), [a page's work](bounding-a-page.md), [its trips](trips-in-a-row.md) and [the nodes' reads](cheaper-reads.md).

**The wrong answer** was a `--live` page in an old room, on seed 7323. It named an `order` split where the fault was of another kind. It wasn't kept. [An old split that a loading replica revived](bugs/a-loading-replica-revives-an-old-split.md) gives just that, and was mended later. Shorter runs had one like it on ebd5b5f5, and one wrong answer on b9afdfe7.

**Against b9afdfe7,** 1d9e9c60 ran three times in turn for 100 s. Both had a p99 of over 8 s in every quarter. The release listed 304 to 346 of about 350 splits, and 1d9e9c60 only 102 to 225 of about 320: the correctness fixes had made listing under a backlog worse.

**For ten minutes** it has run once, on 880bd91d at `--scale 0.05 --age 0.25`, beside other work that took 17 to 24 cores. Nothing was lost of 42 million records, and no answer of 4,338 was wrong, though the judge took one for that. 378 of 380 splits were listed. The lag was 24, 23, 79 and 85 s by quarter, and the sweeper's cores rose from 1.0 to 2.2.

## What stands in the way

| In the way | The measurement | What it would take |
| --- | --- | --- |
| **The sweeper is full,** and its lag still grows | 2.9 of three cores from the second quarter on, so 12 for the whole day are too few | A listing reads around each listed split, 10,000 records a visit. Marks pass every record again, at 2.6 µs. Each room of a lost server costs a visit. |
| **Ended logs aren't folded** | 15 to 40 µs a log for each visit and page: a visit takes 17 ms at 1,000 logs, and 145 at 10,000. The target of 1.2 times is missed. | [A summary that old splits don't defeat](ended-logs.md) |
| **A page reads whole blocks** | About 90,000 records in an old room. `--since` with `--until` there took over 15 s, [for another reason](bugs/since-by-position-reads-every-old-pause.md). | Smaller reads, and no look at each healed split |
| **The flush's tail** | 227 to 1,505 ms at the p99. It goes with the acknowledgements', and isn't traced. | The senders share one heap here, so separate machines may tell. |
| **A new process** | 22 to 27 ms at the median, and over 100 at the p99 | |
| **A silent node,** which this day doesn't have | Half a second for each roll call | [A recorded fact](requiring-a-registry.md) that no server can escape |
| Pages that are refused | 0.5 to 3.1% | They weren't traced at this size. Smaller runs' were mostly of loads with no `from`. |

One machine doesn't hold the day, so it hasn't been run on separate ones since, and the loss in the run that filled its disks stays unknown.

## After the later fixes

The same command with seeds 8401 to 8403, in turn on 32 cores. The host took up to 15 cores from the first run of 24e25f30, so that says nothing. A page's and an acknowledgement's figures are of the worst quarter.

| | 24e25f30 | f8f93a68 |
| --- | --- | --- |
| Logs lost or changed | 0, 0, 0 | 0, 0, 0 |
| **Wrong answers** | 0, 1, 0 | 0, **7**, 0 |
| Questions that ran out of time or failed | 41, 0, 4 | 2, 1, 2 |
| Splits unlisted | 33, 1, 3 | 5, 4, 3 |
| A split is listed, p99, s | 161, 29, 36 | 68, 49, 32 |
| A page's p99, s | 12.4, 1.3, 5.1 | 1.8, 1.3, 1.2 |
| An acknowledgement's p99, s | 22, 0.97, 1.07 | 0.85, 0.86, 0.91 |
| The sweeper's longest lag, s | 186, 109, 91 | 93, 55, 84 |
| The nodes' µs a record | 19.7, 13.7, 12.9 | 14.3, 12.9, 12.7 |

So the fixes cost no speed that these runs can show. The wrong answers are all of seed 8402, and their reports weren't kept.

- Six were questions with `--until`, up to a healthy room's close. The one that was printed "agrees without comparing replica-a up to position 153912", in room `4.1`. No run of 24e25f30 had that, so **it may be a regression**. In an old room such a question also has `--since`, which 9cdff295 and 86d893a5 made faster.
- One `--live` page in room `86.1` named an `order` split, not proved to last, where the fault was of another kind. So [the cause that was mended](bugs/a-loading-replica-revives-an-old-split.md) is not the only one. 24e25f30 named a `content` split likewise, after an incident.

## Tracing those seven

The day now keeps each wrong answer with its truth and export. Small days on six cores were then changed so that the rare conditions are common. Each kind came back with the same words, but the first answers are gone, so no cause is proved to be theirs.

| The change to a small day | What it showed |
| --- | --- |
| Only more lost servers, and more questions up to a close | Nothing in 72 such questions. It takes a lost run with unsaved records, then an incident, then an idle spell. |
| Each old room loses such a run before the day, unsealed | The six: [the judge counted positions that the nodes never had](bugs/days-judge-counts-a-lost-runs-positions.md). The answers were right. |
| Healthy old rooms are asked with `--live`, and any old split that isn't proved healed counts | [An old drift that never healed](bugs/early-snapshot-keeps-an-old-drift-from-healing.md), 11 times in one room |
| The same with a deploy every 40 s, and most faults in old rooms | The seventh, as a `content` split: [a later fault on its key revives it](bugs/later-fault-on-its-key-revives-an-old-split.md). |
| A retention of 100 s | Four listings that the judge took for false drifts. They were real ones, kept past their records and so with no keys. |

**Wrong guesses.** That the six were a regression of the faster `--since`. That the seventh needed expiry, or a lost server.

## Against the release

The same command with seeds 8401 to 8403, in turn on 32 cores of an AMD EPYC. The release's nodes, sweeper and questions ran through `--program`, with the recorders of 68d28ed3. A page's and an acknowledgement's figures are of the worst quarter, unless the row names one. Pages include waits for a skipped event, unless the row says otherwise.

| | The release, b9afdfe7 | 68d28ed3 |
| --- | --- | --- |
| Runs held | None | None |
| Logs lost or changed | 0, 0, 0 | 0, 0, 0 |
| **Wrong answers** | 0, **1**, 0 of 14,178 | 0, 0, 0 of 14,207 |
| Questions that ran out of time or failed | 205, 191, 168 | 2, 2, 6 |
| Pages right: two hashes, % | 98.1, 98.9, 99.5 | 99.1, 99.1, 100 |
| ... `--live` | 97.2, 98.7, 99.3 | 99.1, 99.1, 100 |
| ... bare | 92.5, 95.9, 94.4 | 98.9, 99.1, 100 |
| Healthy rooms that agree, % | 82.3, 85.6, 86.9 | 99.2, 100, 100 |
| An `agree`'s p99, s | 11.4, 9.8, 5.6 | 0.47, 0.61, 2.8 |
| Splits unlisted | 58 of 659, 260 of 594, 234 of 540 | 4 of 635, 3 of 617, 1 of 587 |
| A split is listed, p99, s | 181, 207, 188 | 31, 27, 24 |
| A page's p99, s | 13.8, 12.6, 12.4 | 1.0, 1.6, 1.2 |
| ... with a node down, less waits for a skip | 12.8, 9.4, 12.3 | 0.43, 1.07, 0.40 |
| An acknowledgement's p99, s | 16, 3.5, 2.3 | 0.56, 0.66, 0.95 |
| The sweeper's longest lag, s | 350, 344, 270 | 33, 54, 75 |
| The nodes' µs a record | 25.9, 24.1, 21.8 | 12.2, 13.3, 12.2 |
| Records saved a second, thousands | 214, 281, 310 | 317, 317, 316 |
| Cores stolen by the host, worst quarter | **15.41**, 0.79, 0.16 | 0.02, 0.06, 0.03 |

The host took up to 15 cores from the release's first run, so its times say little. Each of the release's runs also warned that not only the cluster was the limit: the day began before the old rooms were swept, and the real rooms left 67%, 15% and 5% of their records unmade. No run of 68d28ed3 had that warning. It still misses the target for a page, and its sweeper's lag is longer in the last quarter than in the first.

The wrong answer was the release's, on seed 8402. Only these lines about it were kept, and not the answer's own text:

```text
lab bench day: 1 answers or posts were wrong, and 0 questions got an error
  page, --live                 380    99.2%  1049 / 8049 / 12713 ms      unanswered: 2; wrong: 1
  1 wrong (page, --live: 1)
```
