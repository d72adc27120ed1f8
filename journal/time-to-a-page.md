# The time to a page's answer

## The problem

On the day a page's p99 was 13 s, and 0.4 to 1 s without the waits for a skip. `agree` had a p99 of 0.7 to 1.6 s. The goals are 150 and 500 ms. Nobody had traced either.

## Where the time went

Each call of each question was logged with its start and its length. In milliseconds, on four cores that the nodes, the sweeper and 400 recorders shared, with a registry:

| Stage | On an idle cluster | Median; 90th percentile before | After | What bounds it |
| --- | --- | --- | --- | --- |
| The program starts, and reads its file | 9 | 14; 40 | 8; 17 | Package initialisation, and page faults |
| Three TLS handshakes, and a head | 4 | 14; 32 | 7; 16 | Signatures |
| The room's recorders flush | 1 | 9; 29 | 7; 18 | A round trip to each, and an fsync |
| The roll, for a bare question | 8 | 14; 86 | 13; 34 | A read of the registry, a head and a flush |
| Reading and judging | 6 | 28; 74 | 22; 44 | |

The "after" is from a later commit with other changes too, so only the roll's row is this entry's. A question alone takes about 25 ms and 32 ms of CPU. So the work was never the tail: that was waits.

**A wrong guess:** that start-up was worth cutting. No huge pages, no cgo and one thread each moved it by less than the noise.

## The waits, and what each change gains

| Wait | Cause | Change | Before; after |
| --- | --- | --- | --- |
| A muster of the whole fleet | The registry stood in for a muster only if every recorder had one. A new server names its registry only in its second echo, after 2 s, and in a deploy one is always that young. | Up to 32 with none are asked one by one. | 550 ms; under 100, beside a server that has just stopped (`TestAServerWithNoRegistryIsAskedByItself`). In the fleet such musters took 0.5 to 1 s. |
| The same, for good | A server that died in those 2 s never named it. | The first echo waits up to 250 ms for the generation. | Refused; answered |
| 25 ms, and 400 hurried recorders | The muster went first. | Past 32 recorders the registry does, and the muster follows after 150 ms or a failure. | Not measured alone. It costs the database a read for each such question, as [every roll call now does](bugs/new-servers-row-is-read-too-late.md). |
| A refusal beside a dead server | The roll call gave every other that had just stopped its time too. | With one long gone and unregistered, it waits for none that is overdue. | 0.5 s, and up to 1.5; under 0.2 |
| A hash that is nowhere | A fixed second for a replica that may be loading | Only if its replica isn't running, and only until its log opens | 1 s; none |
| A reducer command | One copy started after the flush, and seven once it had answered. | All eight start with the question, and plain requests stay on the copy that last answered. Repeats go in batches. | With Python, 115 to 134 ms; 80 to 95 (three rounds of 20, in turn). Eight starts on four cores and the question make 70. |
| Until a skip is shown | The glimpse began after 250 ms. | 100 ms | The first word's p99 is 249 ms. |

A Go reducer's child also wrote each answer by itself. It now writes a batch at once, and leaves out unchanged keys. That and the batches of repeats weren't measured apart.

## What it answers

`bench fleet --registry --servers 400 --rooms 1000 --rate 400 --keys 4 --deploy 15m`, once each, on four cores. Seed 7003 had 100 pages in 70 s, and seed 7005 had 200 in 140 s. No answer was wrong.

| In rooms that no sick server held | Before, 7003 | After, 7005 |
| --- | --- | --- |
| Rooms that follow the guide: hashes; `--live`; bare | 79; 80; 80 of 80 | 137 of 137, each |
| With no provenance, each form | 10 of 12 | 38 of 40 |
| Healthy rooms that agree | 97 of 97 | 197 of 197 |
| Median of a page | 108 to 125 ms | 60 to 84 ms |
| Its p99, without waits for a skip | About 400 ms | 152 ms |
| `agree` at a live end: the slowest; the next | 2.2 s; 1.0 s | 3.3 s; under 0.4 s |

With no registry (seed 7004, 40 servers, before the witnesses below), two hashes got 290 of 296 and `--live` 292.

`bench day --scale 0.02 --duration 100s --pages 2`, once each, with all its processes on four cores. The questions queue for those cores, so these times say little of the whole day, **which wasn't measured**: its six runs ended in the set-up, where each load waited for the registry in turn. They now load side by side.

| In rooms that no sick server held | With a registry, seed 7201 | Without, 7202 |
| --- | --- | --- |
| Two hashes; `--live`; bare | 81 of 81, each | 104; 103; 55 of 106 |
| Bare refusals with no lead | None | 2 |
| Healthy rooms that agree | 100 of 100 | 82 of 153 |
| A page's p99, in the worst quarter | 570 ms | 2.4 s |
| p99 to `agree` | 472 ms | 269 ms |

Each miss of two hashes, of `--live` or of a lead was a bad load. One of them, under `--live`, was in a room that follows the guide, and wasn't traced further.

**Witnesses.** One page in a hundred named no replica. Both had loaded one hash, and then first found different values in a key, which two logs can't settle. Two hashes now compare up to six other running replicas too, and take that verdict if it names one of the two for the same pair of values.

**The week** has a registry too. Its brief skips count as misses again, except on a board that a killed pod held. Seed 7103 got all 744 pages with stable names. With pods' names it got 726: 3 others were refused, 1 had lost records, and 14 were brief skips on such boards. **We had hoped that the registry would end those, as numbered runs did.** But a dead pod's unsaved tail may have loaded the closed replica's last state and then got the parent, which any log may do. Numbered runs didn't ask that.

## Under the whole day's load

At scale 1 a page's median was 113 ms when calm, 304 with a node down and 1,013 during its return. `--timing` now shares a question's time out among its waits, its calls and its own work, and `bench day` prints that by quarter. The flush was the largest term in every quarter, and for `agree` the roll calls. A busy node also takes 5 to 40 ms over any call, and a page made 13 in a row.

| Cause | Change | By itself |
| --- | --- | --- |
| A recorder that holds a routine token waits for its next round, 250 ms in a busy fleet, and meanwhile has no call at the node that a poke could end. All nodes' tokens come together. | A standing call, the summons, brings the reader's partition. | Up to a round, in about one flush of seven (by arithmetic) |
| A reader's vouch covered all of a recorder's logs, and looked at them after 20, 50, 95 ms and so on. | The summoned logs get up to three rounds out of turn, and the vouch goes when they are saved. | 25 ms to under 15 on a simulated clock, with the row above. On four cores an idle flush went from 13 to 30 ms to 2 to 10, with the next row. |
| A node looks at its recorders' sockets every 10 ms: twice in a flush, and once for the registry. | The awaited socket is looked at each millisecond, for 50. | Up to 30 ms |
| The search and the verdict each fetched the same blocks, and four or five checkpoints in turn. | A question keeps its first blocks, finds checkpoints in them, and reads the logs' ends during its flush. | Two hashes: 13 trips in a row; 7 |
| Hashes that came with their positions were flushed for, though no later record can be meant. | They aren't, if both are found in what is saved. | The whole flush: up to 10 s beside a server that has just been cut off. No benchmark gives positions. |
| A flush began with a head, just after another. | It goes by that one, if all its recorders are live. | One trip |
| `agree` called the roll twice, after it had judged, and flushed the room's recorders again for each. | In a large fleet one read of the registry runs beside the judging, and serves both. | Up to 12 trips and two flushes; 3 trips |
| A skip over 10 s old waited up to 10 s more, since its log's longest pause proves nothing. | A node keeps how far each run had come before its room's last four pauses of 2 s. | 10 s; none, after a pause of 11 s |

The early roll call loosens nothing. It begins after the head that is judged, as the usual one does, and is dropped if the question takes another head or waits. A holder's second flush could only bring a new run, which the registry's row or the last head shows.

`bench day --seed 9302 --duration 48s --patience 5s` at b14916e9, on 32 cores, once each. A quarter has about 25 answers, so its p99 is the slowest. Cells are the median and that, in ms. Nothing was lost, and no answer was wrong.

| | Calm | Storm | Node down | Return |
| --- | --- | --- | --- | --- |
| A page, before this round (seed 9001, 80 s) | 113; 493 | 186; 338 | 304; 935 | 1,013; 9,801 |
| A page | 113; 335 | 100; 141 | 116; 378 | 133; 254 |
| ... the flush | 20; 134 | 10; 22 | 12; 198 | 12; 99 |
| ... starting and ending the process | 46; 147 | 39; 62 | 21; 47 | 21; 48 |
| ... heads | 5; 26 | 4; 16 | 23; 75 | 6; 95 |
| ... connecting | 13; 33 | 13; 23 | 15; 38 | 10; 44 |
| ... its own work | 13; 32 | 16; 40 | 9; 31 | 9; 54 |
| A page, if nodes have two more threads than cores | 64; 226 | 47; 73 | 98; 230 | 74; 155 |

**So the goal of 150 ms is still missed,** and `agree` had 709 ms where 500 is the goal (5.7 s before). The nodes got cheaper meanwhile too, and the return far shorter, so much of the last two columns is not this entry's.

The last row isn't built. Go polls its sockets only every 10 ms while all its threads are busy, so the trial raised `GOMAXPROCS` by two, and left each pool of workers at the cores. `agree` had 195 ms, and the nodes took no more CPU. But its host was quieter too: the start of a process, which no node touches, took half as long in the first two quarters. It needs runs in turn, and one under a container's CPU quota.

**Those runs showed no clear gain,** and the patch wasn't kept. They were three days of 48 s in turn with a26a5d86, seeds 9601 to 9603, on 32 quiet cores. The nodes took the same CPU. All six printed NOT HELD with nothing lost or wrong, likely because of `--patience 5s`, which wasn't confirmed.

| p99, ms | a26a5d86 | Two spare threads |
| --- | --- | --- |
| A page, with a node down | 267 to 445 | 222 to 270 |
| ... in its return | 155 to 375 | 456 to 667 |
| `agree` | 204 to 540 | 306 to 1,173 |

**What went wrong.** The figures on four cores had a first version of the third change, which ran the node's whole loop each millisecond while any question waited, and took a round out of turn for as long as the summoned log wasn't saved. On the day some question always waits, so that shrank every batch just when the nodes were full. We saw that by reading, after a run that collapsed on a host that had stolen up to six cores, so its share of that collapse is unknown.

**`bench fleet` in 60,000 rooms,** with no registry (seed 9101, one run, 154 s on 32 cores), got 86 of 86 pages of the guide's rooms with two hashes and with `--live`, at a median of 50 ms. Its 93% had been the mean of three forms: the bare command got 76%, and 72% of healthy rooms agreed. Each of those was refused as `unflushed`, and the example that was read named a silent recorder, which only a registry can rule out.

## A node that has gone silent

`bench day` kills its node, and the machine then refuses each connection at once. A lost machine refuses nothing. So we paused a node for most of a light day (6,000 records a second on 48 servers, seed 11, four cores), and every bare page and every `agree` took half a second more. Each question is a new process, and finds out anew.

| Wait | Why it was there | Change | On a simulated clock |
| --- | --- | --- | --- |
| A muster gave the last node 500 ms. | It may be alone in knowing a recorder. | Where every recorder on the others' rolls has a registry, it gets a call's usual time, and the registry must then be read. Its rows tell of that recorder. | 525 ms; under 100 |
| A head gave it 500 ms if any record had expired, so in every room that is older than the retention. No benchmark had shown that. | It may keep what the others have expired by wrong clocks. | It gets a call's usual time if the nodes that answer all miss it. | 500 ms; 10 |
| The registry's read went to the room's first node, and to the next after 100 ms. | | It goes to the node that answered the last head first. | Not measured alone |

| Three such days in turn, seeds 21 to 23: p99, ms | 7e16dbc8 | c0e1e4e3 |
| --- | --- | --- |
| A page, in the worst quarter | 753; 751; 650 | 607; 205; 268 |
| `agree` | 732; 756; 732 | 585; 140; 144 |

The 607 ms was a page of the second busiest room, whose flush took 271 ms while the node was being resumed. The 585 still waited for the node, most likely since only a server that had just started was owing. That case now goes by the registry too.

**What it gives up.** A server with no registry, in a fleet where all others have one, that only one node has heard, is missed if that node is slower than a call's usual time. It was missed if the node was slower than half a second. The peers' word can't decide this: a node that they miss is just the one that may know such a server. So a fleet with no registry, or with only some on it, still waits.

The test of that found [a false `agree`](bugs/muster-passes-over-a-node-that-still-waits.md) in the old code.

## What is left

- **A bad load with no provenance,** under pods' names, is refused as `earlier`: about 1% of all pages, which alone keeps the share under 99.5%. It may be a faithful load of [an unheard run's](bugs/unheard-repeat-is-called-drift.md) snapshot. Linking it where all its possible sources hold one state was tried, and changed nothing, since lineages are grown before any roll is called. The refusal now names the replica and its restore. Beside a silent server with no registry, stable names are refused too. In the two that were traced again, all logs begin with a snapshot from before capture, so the new pod may be a replica that differed all along. And a link would give only a drift with no replica, since a guessed source never convicts.
- **A member that is loading** holds up a bare question and `agree` until its log opens, as the room's own list points to it. That is 1 to 4 s for a tenth of the fleet's loads, and about one question in a hundred, so it sets the p99 of `agree`. Two hashes and `--live` don't wait.
- **A skip that is over 10 s old** can still wait about 2 s, and longer if its room has had more than four pauses, has many runs, or was just loaded by the nodes. The benchmarks count these waits in a page's p99, and give it without them too.
- **The week with pods' names** counts all its brief skips now, and so misses its 99%: seed 8101 got 728 of the 738 pages whose records were saved, and 739 of 739 with stable names. Nine of the ten were skips whose replica closed within a second or so, on a board that a killed pod held.
- A silent node costs each muster half a second, unless the whole fleet has a registry.

## Sealing by default

Sealing only registered recorders is no sounder. The registry tells of a cut-off server's new rooms, but not that it has stopped in those that it held. `TestASilentRegisteredServerMayGoOnPastASeal` plays the twins: after the seal `--since` agrees in both, and in one that replica had gone on and erred. With a registry a dead pod costs only its own rooms, where two hashes and `--live` answer.

## Schedules

Of 3,000 new ones of `TestARegisteredAnswerIsGivenAgainAfterTheCuts` (seeds 700000 to 702999), with registries that are slow, down, made anew or partly deployed, four changed an answer. Each does so at a6d1b1e4 too, and the test was left as it is.

| Seeds | During the cut; after it | Why |
| --- | --- | --- |
| 700700, 701017, 702751 | `--until a:3` agrees; it names a split | A replica that had passed that cut went back to an older snapshot on a silent server, and erred inside it. The report lists that place as missing outside its range. A rollback that has yet to happen does the same, so this is [a limit](../docs/limits.md#if-you-are-on-call). |
| 700505 | A drift with no replica; the same drift on `a` | A log that wasn't compared might have been the snapshot's source, until it came. |

Of 400 more in a large fleet, with the early roll call (810000 to 810399), 810223 changed in the same way, as it does without that. It and seeds 700700, 701017 and 702751 were traced again, and stay. In each the first answer says which positions it compared, and lists the silent run's place as missing outside them. Ending the change takes one of two things. Either every gap after a cut refuses `--until` at that cut, which is the step that refusals offer. Or a rollback's records lie outside the range, and then neither `--until` nor `--since` at that cut would name a split among them. Seed 700505 claims less and then more, of the same drift.

## Two checkers that were replaced

Both failed the fault simulation's check of liveness on a right refusal.

| Seed | The refusal | The checker now |
| --- | --- | --- |
| 57200259 | A replica closed at 69 and moved, and its next recorder lost 70 to 76 with its spool. The room is `unflushed` from 70 on. | Accepts that only if each missing range is open-ended, follows a close, and holds an accepted record and none that is owed. It then demands a verdict up to that close. |
| 57340090, in about half its runs | A sealed log lacks events that a peer retains, and expires just before the question. The room has its `gap`. | Keeps such a log if the refusal names its end, and counts an `agree` there as a breach. So too while [its seal is younger than the retention](bugs/seal-refuses-a-log-that-came-whole.md). |
