# The independent check

Written by one model and repeated by another, neither of which had written any of splitpoint's code. The tool is `tools/faultcheck`; [docs/testing.md](../docs/testing.md) says how to run it.

Runs 1 to 4 at the full load were made by a third, and runs 5 to 7 by a fourth.

**Outside a trial that destroyed every copy, no run has lost an acknowledged record, and none has given a wrong verdict.** Many failed on lateness or needless refusals. [The newest runs](#at-level-3) are at a sixtieth of the full load. The last [at the full load](#at-the-full-load) are of much older code, and pass on three nodes and on four. Three pass with no margin: after a cut from all, a record waited 10.6 s beyond the cut's end, which only the judge's 3 s of grace excuse. See also [Not checked](#not-checked).

## What is promised

| | Promise | Where | How the log is held against it |
| --- | --- | --- | --- |
| 1 | An acknowledged event is on two nodes, and survives the loss of any one | README | Every `cat` must hold each position acknowledged before it began, with the content that was sent. All logs are read once more at the end. One disk is emptied while all nodes are down. |
| 2 | A replay gives the same hash after every event | README | Each hash from `cat` and `replay` must be the generator's own, also past a fault or a gap. |
| 3 | The culprit is the earliest, and never false | README | A `split` must name the planted event, kind and replica, and at the end `healed`. A range that ends before the fault must agree. |
| 4 | Missing history gets a refusal that names the range | README | A planted gap must be named exactly. Any other named range must begin past all that was acknowledged. `chain`, `expired`, `earlier` and `reducer` are always wrong here. |
| 5 | Capture lags 10 s at most, and nothing is answered from partial data | README | Every line's wait is measured, and the load's longest in each second. `bisect` starts the moment that `Append` has taken a fault, and may not agree, even if that recorder was cut off just before. A silent recorder, and an `--until` past the end, get no verdict. |
| 6 | Any one node may be down | operations, capture | Outside an outage of several nodes, no answer for a whole history is a failure. |
| 7 | A node with an old or empty disk notices, refills, and only then answers | operations, capture | 1 to 4 throughout, and the time to `ready`. |
| 8 | A lost node can be replaced under load, with no restart of recorders | operations | The same recorders and cluster file serve the whole run. |
| 9 | A killed `record` is continued by the next, and a position sent again changes nothing | recording | Some rooms are killed half way, and sent again from the start. |
| 10 | A recorder that reaches no node spools, and catches up | recording | Some recorders lose the network for 15 s. |
| 11 | Only the end of the input closes a log | recording | Some are killed once all is saved, and must be refused as `unflushed`. |
| 12 | Exit codes match the outcome | commands | Checked on each answer. |
| 13 | `splits` lists a split within 30 s, also when a sweeper dies | the brief, operations | It is called twice a second. Each planted split must be listed in time, from its acknowledgement on, and no other in the probe's rooms. |

The README and docs/ promise more, which this check doesn't judge:

| Promise | Where | Who checks it |
| --- | --- | --- |
| The culprit is the earliest of several; `healed` and `lasting`; restores; `content` and `drift`; `--since`; only two faint kinds go unreported | README, verdicts | The [oracle](oracle.md), which **has found rare rooms with a wrong verdict**. A probe room has one fault at most, and no partition. |
| The answer is the same with or without the sweeper's marks | README, verdicts | The oracle's tests. Here a sweeper runs, and questions come both before and after its visit. |
| A later writer fences the earlier; sealing; retention; rot is mended; a full or failing disk acknowledges nothing; a full or torn spool; draining; wrong clocks | capture, storage, recording, operations | The [fault simulation](fault-simulation.md) |
| Damaged exports, cases and local folders give no verdict; credentials and revocation; limits on input; `Append` never waits | commands, storage, operations, recording | The packages' tests |
| Third copies that recorders leave out are made within about two minutes | capture | Not timed. Here every node loses its data once, and `status --wait` must pass before the last kill. |
| A sweeper takes over within about four seconds, and visits a changing room every 15 | operations | The sweeper's tests. Here only the 30 s of row 13. |
| A node's heap stays under 1,500 MiB, or a quarter above what is in use | storage | Not judged. The runs give the largest process. |
| A webhook is retried | operations | The sweeper's tests, not under load with faults |
| A rolling upgrade | operations | Nothing with two builds |

## Method

A probe room has three to five replicas that apply each round of concurrent events in different orders. It is healthy, or has a `misapplied` (lasting or healed), `order`, `skipped` or `duplicate` split, or a gap. Its generator and reducer share no code with splitpoint's. Live rooms go through the recorder package, and the others through `splitpoint record`.

Six askers run `bisect`, `cat` and `replay` as new processes all the while. Writers and askers share one machine's clock, so "acknowledged before the question began" needs no agreement between clocks. `splitpoint bench load` supplies the load, and reads all of its own records back, which the judge demands.

Running and judging are apart, so that a log can be judged again, and so that the judge can be tested: its test forges a passing log in 18 ways, and each must be noticed.

## Tests that were corrected, and whether they are as strict

Each was corrected by its own author after a failure, and then read by the second checker. Every reason held, but several corrections excused more than their reason did.

| Test | The correction, and its reason | As strict? |
| --- | --- | --- |
| This check | Past a gap `cat`'s hash need only repeat, since it isn't the replica's. | **No**: a hash that was always wrong passed, as it did for `replay` past a fault. The generator now works out both. |
| | A log with nothing acknowledged may be refused. | **No**: any refusal passed, also `unavailable` with one node down. It must now name positions from 1 on. In an outage it may be `unavailable`, and no longer anything. |
| | The next fault waits for `ready`, since a fixed schedule made two nodes faulty (42 refusals, no loss, no wrong verdict). | **No**: it dropped the overlap. `namespaces.sh` has one again, judged as an outage. |
| Simulation | A replica that is behind needn't reach another's `--until`. Two nodes can't save with one faulty. Pages that are written again and synced are on the disk. | Yes |
| | `agree` passes once a split and a gap have both expired. | **No**: a gap in any log excused it. Now every pair that could show the split must have one. What is left is a real limit, and [limits.md](../docs/limits.md) states it. |
| | A gap that expired on some nodes may show again. | **No**: it excused every refusal, error and delay for that room. Now only a true `gap`. With both narrowed, 400 schedules with short retention pass (`-first 30001`). |
| Oracle | After retention, `agree` passes if only pairs with no common cut differ. | **No**, and no longer needed. Undone. |
| | `healed` isn't checked under `--quick`. | **No**: it hid a wrong "the damage is still there" in 9 of 1,900 rooms, and skipped the positions. Those are checked again, and such a report now says that it didn't follow the damage. |
| | An `order` split counts as lasting if its event does with another partner. | Looser, and documented. One of those 1,900 rooms needed it. |
| | A restore is not the range's end, so a difference only there needn't be reported. | Looser than the two faint cases. None of the 1,900 rooms needed it. Left as it is. |
| | A restore may stand for damage from a peer; expired positions and keys; a drift that a check showed before `--since`; ranks of drifts | Looser only where the logs can't show more. Read, not measured. |
| | Three small changes in 3320345, to restores of an empty state, hidden changes and unknown values | Only skimmed. The last makes more values unknown, so it is looser. |
| Store | A failing disk strikes within 130 writes, not 300, and power is cut at every 7th, not 23rd. | Yes: the test still demands that the failure strikes. |
| Recorder | Its model counts an opening as a second copy of a tail. | Yes, for a model: the simulation audits the real disks. |

The fourth read these later corrections. The check's own code had not changed since run 4.

| Test | The correction, and its reason | As strict? |
| --- | --- | --- |
| Recorder, 326d3d3 | A backlog goes in slices only after an overload, since slices broke the 10 seconds. | Yes: the old limits hold after an overload, and the time to save holds in both cases. |
| Sweeper, f3744f7 | A takeover is told by the dead sweeper's share, not by visits from both. | Yes, and it covers more rooms. |
| Node, c5411c0 and cdeead2 | Rot hits every block, a wait is bounded, and a recorder vouches before it is read. | Yes: only set-ups changed. |

A fifth model, which had written none of them, read those since 9d1693f. [The judge of real states](real-states.md#which-allowances-are-still-needed) has its own list.

| Test | The correction, and its reason | As strict? |
| --- | --- | --- |
| This check, dc1a925 | A closed room may be refused while a recorder is cut off, which may have opened it. | **No**: open logs and `--until` passed too, and no longer do. With the default flags some recorder is always cut off, so only `--cut-off 0` demands a closed room's verdict during faults. Eight runs of its test pass with that. |
| This check, 9b57851 | A skip on a killed recorder may be listed as a difference. | Looser, and right: the parent may have come after its last word. `bisect` is judged as before. |
| Simulation, a811691 | `disjoint` goes by the events before `--until`. | Looser under `--until` only, where that is the definition. |
| Verdicts, b3407f1 | A bound of 5 ms an event, since a ratio was near its limit. | **No**: that is 24 to 260 times the need, and passed time by the square. Allocations and replays are now counted too. |
| Node, a4d61d9 | Two nodes of three see a kill, not one. | Looser, and right: one node's view is that of `TestTheCloseOfARecordersLastConnectionIsNoKill`, which must refuse. |
| Node | A closed room is refused beside a host's stuck queue, and one with a replica behind beside any input that waits. | Looser, and right: the same past may hold a split in that queue. |
| Node, b07d1b2 | A recorder is cut off until its `Append` returns. | Yes: only the set-up changed. |
| Membership, 62c52da and b927c94 | Maps are counted, and not told by their versions. | Yes, but that versions needn't be consecutive. |

It also counted the simulation's excuses in 900 schedules, and narrowed those that were wider than their use. While a log has saved nothing, an error may only be about a name. `expired` needs a room that is old enough, an unheard run excuses only `earlier`, and age excuses no other reason. 2,000 new schedules pass, 800 of them with expiry.

## Failures found

| Commit | What happened | Cause | Fix |
| --- | --- | --- | --- |
| bbb96ff | With four nodes under load, an old disk took 15.3 s to be `ready` and an empty one 15.9 s. `status --wait` took 16 s more. | Both waited for every peer's next round of repair, and under load rounds are up to 15 s apart. | The waiting side now hurries the peers. The next two runs took 3.7 to 6.4 s, and 2 s more. |
| e326997 | After a replacement, and with one node dead, the load couldn't read its records back. | Its cluster file was older than the replacement. It learned the new map, but its back-off for the node's old address still failed the next call. In a small repeat, 30 of 60 reads were refused. | eac7fd0, with a test: 0 of 60. The probe had missed it, since `admin` refreshes the file that it used. It is now given a copy of the first file. |
| 61e78f2 | Two queries, begun 2 s after the nodes were back from a power loss on all, were refused as `unflushed`. | They waited 6 s for recorders that were up to 6.7 s behind, which the fifth promise allows. | d3100df, with a test: they wait 10 s. |

## At the full load

`bench load --small --replicas 3,4,5 --rate 1000000` for 690 s, from 400 senders on three machines, in 60,000 rooms. Each node had a virtual machine of eight cores. So had one sweeper, and the other shared the probe's. The network is tunnelled, and the machines' speeds differ.
The schedule and the seeds were fixed before run 5, and are the same in all three.

| Run | Commit | Nodes | Lost, altered or wrong | Late acknowledgements | Needless refusals | Late in `splits` | The load's records read back, with a node dead |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 61e78f2 | 3 | 0 | 0 | **2** | 0 | 691 million |
| 6 | f95e55a | 4 | 0 | 0 | 0 | 0 | 691 million |
| 7 | 51b6eb6 | 3 | 0 | 0 | 0 | 0 | 691 million |

Run 7 repeats run 5 after [the fix](#failures-found), which run 6 also lacks. Each probe sent about 4.2 million lines, and got over 5,000 verdicts and 11,000 reads.

The table gives the load's longest wait for an acknowledgement in ms, from the fault until the next, and the time from a node's start until `ready`. A kill, pause, cut or slow disk lasts 12 s.

| Fault | Run 5, 3 nodes | Run 6, 4 nodes | Run 7, 3 nodes |
| --- | --- | --- | --- |
| None: a usual second; the worst | 97; 482 | 98; 441 | 100; 382 |
| Power loss on one; its restart | 471; 316, 3.5 s | 387; 442, 3.8 s | 322; 336, 3.5 s |
| Killed; its restart | 153; 206, 3.2 s | 371; 541, 2.7 s | 288; 301, 3.0 s |
| Paused; resumed | 299; 356 | 396; 427 | 327; 368 |
| Empty disk | 417, 19 s at 83 MB/s | 433, 9 s at 113 MB/s | 487, 15 s at 99 MB/s |
| Power loss on all for 4 s, and one disk emptied | 14,298, 2.6 s | 12,184, 9 to 14 s | 15,276, 2.8 s |
| ... while that one still refills | 7,457, 42 s at 56 MB/s | 549, 24 s at 64 MB/s | 8,728, 41 s at 58 MB/s |
| Old disk | 476, 27 s at 104 MB/s | 592, 16 s at 117 MB/s | 1,950, 28 s at 99 MB/s |
| Cut off from the other nodes | 492 | 488 | 488 |
| Cut off from the recorders | 374 | 426 | 489 |
| Heard by nobody | 640 | 443 | 445 |
| Slow disk: 20 operations and 2 MiB a second | 504 | 484 | 420 |
| Recorders cut off from all; from 3 s after | 20,948; 8,009 | 16,966; 4,767 | 22,209; 9,818 |
| Lost for good; replaced after 25 s | 480; 511, 72 s at 82 MB/s | 462; 682, 33 s at 118 MB/s | 583; 1,095, 90 s at 65 MB/s |
| One of two sweepers killed for 40 s | 412 | 525 | 464 |
| Another node killed, until the end | 388 | 587 | 453 |
| Largest node: before any fault; at the most | 1.6; 2.7 GB | 1.6; 2.3 GB | 1.6; 2.6 GB |

- **Three nodes have no margin after an outage.** The judge excuses a cut from all and the 3 s after it, as it did in the earlier runs. Counted from the cut's real end, the longest waits were 10.0, 5.2 and 10.6 s. Catching up took 6.1 to 6.9 of a machine's eight cores on three nodes, over half a minute.
- A power loss on all counts as an outage until all nodes but one are `ready`. That took 7 s on three nodes, and 18 s on four, where no new log could open meanwhile.
- A kill or a pause added 56 to 298 ms to a usual second's longest wait, where the aim is 100. Seconds with no fault had waits as long.
- Refills are the blocks copied, 1 to 6 GB, over the time until `ready`. The node takes its share of the load meanwhile. Half the disk's speed is 108 MB/s for the empty disk, and 120 for the others: only run 6 reached it, once.
- The slowest listings in `splits` took 25.4, 33.4 and 25.0 s. Run 6's spanned the power loss on all, whose time the judge leaves out. With a sweeper killed they took at most 14.5 s.
- Opening all 240,000 logs at the start made waits of 2.5 to 3.9 s.

The disk that can lose power writes 215 to 268 MB/s, and holds 8 GB, which is too little for a run. So a node moved to a larger disk, capped at 241 MB/s, when it lost its data anyway: from the power loss on all onwards. No disk filled.
A lost node was cut off, killed and erased. On three nodes its replacement ran on another machine, and on four on the same one at another port. The old disk was a copy of `data/` that was 250 s old.

## The first runs at the full load

All four failed on lateness, which led to the work in [Choosing nodes](choosing-nodes.md) and [Restarts and refills](repair-under-load.md).

`bench load --small --replicas 3,4,5 --rate 1000000`, from 400 senders on three or four machines, in 60,000 rooms. Each node, each of two sweepers and the probe had a virtual machine of eight cores (one sweeper in run 4 had four). The network is tunnelled, and the machines' speeds differ by up to a factor of two. The nodes' disks write 210 to 275 MB/s.

| Run | Commit | Nodes | Lost, altered or wrong | Late acknowledgements | Needless refusals | Late in `splits` | The load's records read back, with a node dead |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 9c65d9d | 8 | 0 | 0 | 0 | **2** | 781 million |
| 2 | 6132160 | 4 | 0 | **872** | **8** | **11** | None: it was stopped after six minutes, before the disks filled |
| 3 | c19e4b0 | 4 | 0 | **287** | 0 | **8** | 651 million |
| 4 | c19e4b0 | 3 | 0 | **325** | 0 | **18** | 652 million |

A late acknowledgement is one of the probe's logs, or one second of one of the load's shards.

- **Run 1.** One split took 30.4 s after a sweeper was killed, and one 34.8 s after the power loss on all. Visits were then made more frequent (3fa78d2).
- **Run 2.** The first power loss tipped the cluster into an overload that it never left, with waits of 10 to 25 s. Recorders answered slow nodes with extra copies on the fourth node, which had to hand them home. c19e4b0 stops that.
- **Run 3** repeats run 2 on that fix. The cluster now recovers, but too slowly: it was late with an old disk, and after both outages. Five splits took up to 35 s after a sweeper was killed. Four nodes spent 15 cores on the calm load where three spent 9, on other machines.
- **Run 4.** Two seconds of the load waited 11.7 s beyond the time that recorders were cut off from all. The other 341 findings came in the last phase, when two nodes were faulty: one was refilling, and another's disk of 8 GB had filled, which the schedule didn't intend. That phase was not marked as an outage, so they stand as judged.

The table gives the load's longest wait for an acknowledgement, in ms, and the time until `ready`. A phase lasts until the cluster is whole.

| Fault | Run 1, 8 nodes | Run 3, 4 nodes | Run 4, 3 nodes |
| --- | --- | --- | --- |
| None: a usual second; the worst | 148; 363 | 112; 281 | 98; 138 |
| Power loss on one; its restart | 396; 392, 14 s | 1,745; 2,092, 16 s | 287; 314, 9 s |
| Killed; its restart | 647; 442, 9 s | 1,688; 3,919, 14 s | 190; 187, 9 s |
| Paused; resumed | 505; 728 | 3,575; 1,093 | 500; 1,190 |
| Old disk | 538, 10 s | **Over 10,000** until the next fault, 30 s | 452, 11 s |
| Power loss on all, and one disk emptied | 14,636 | **39,066** | 21,716 |
| ... while that one still refills | 629, 28 s | **23,513**, 55 s | 5,120, 43 s |
| Cut off from the other nodes | 942 | 508 | 221 |
| Cut off from the recorders | 589 | 680 | 257 |
| Heard by nobody | 976 | | |
| Slow disk: 20 operations and 2 MiB a second | 882 | 17,768, partly in the next outage | 316 |
| Recorders cut off from all for 12 s; from 3 s after | 19,864; 8,880 | **25,906; 15,286** | **23,656; 11,622** |
| Lost for good; replaced | 1,977; 682, 26 s for 2.2 GB | 957; 1,413, 72 s for 5.4 GB | 370; 542, 33 s for 6.6 GB on a faster disk |
| Empty disk | 1,507, 23 s for 1.9 GB | | **16,355**, 87 s, beside a full disk |
| Largest node | 2.8 GB | 3.7 GB | 4.4 GB |

The aim of at most 100 ms above normal when a node dies or pauses was met only by the kill in run 4. Refills onto the slower disks ran at 54 to 88 MB/s, where half the disk's speed is over 100.

In runs 2 to 4 the nodes were killed at one moment and then lost their unsynced writes. In run 1 they lost power one after another, within 7 s. A lost node was cut off and then erased, and its replacement ran on the same machine at another port.

One further run, at 3e1ffe6, is void. Its set-up had copied a node's credential without a sync, the first power loss left that file empty, and the node refused to start.

## Earlier, at a quarter of the load

Five virtual machines: three nodes and the load on 8 cores each, and the probe and a sweeper on 4. Their network is tunnelled, and slower than a real one. The load was `bench load --small --replicas 3,4,5 --senders 40 --rate 250000` on 60,000 rooms for 460 s, or about 62,500 events a second. With no fault, the load's machine couldn't generate 500,000 records a second (about 350,000), nor 250,000 with 400 senders.

It ran twice, at 3567bc9 and at b078a52. **The judge found no broken promise in either**, and each load's 116 million records read back as sent, with a node dead. The table is the second run. Its probe sent 1.3 million lines, and got 3,372 verdicts and 5,511 reads.

| Fault | Longest wait for an acknowledgement: probe; load | Slowest verdict | Until `ready` |
| --- | --- | --- | --- |
| None | 202; 1,568 ms | 271 ms | |
| Paused while its disk is copied | 92; 965 ms | 159 ms | |
| Power loss on one | 176; 915 ms | 234 ms | 16 s |
| Power loss on all, and one disk emptied | 6.5; 9.1 s | 2.5 s | 4 to 6 s, and the emptied one 23 s |
| Killed | 144; 293 ms | 1.5 s | 13 s |
| Old disk | 305; 151 ms | 1.6 s | 21 s |
| Paused | 125; 176 ms | 1.6 s | |
| Cut off from the other nodes | 365; 161 ms | 258 ms | |
| Cut off from the recorders | 123; 215 ms | 257 ms | |
| One-way cut: heard by nobody | 188; 150 ms | 2.1 s | |
| Slow disk: 20 operations and 2 MiB a second | 167; 529 ms | 196 ms | |
| Empty disk | 130; 159 ms | 1.6 s | 34 s, for a folder of 1.5 GB |
| Recorders cut off from all, for about 13 s | 13.4; 16.7 s | 4.1 s | |
| Machine destroyed, and replaced | 235; 215 ms | 1.8 s | 53 s, for 2.0 GB |
| Another killed, until the end | 888; 870 ms | 1.7 s | |

In the first run the power loss on one node stalled acknowledgements for 4.3 s. The cause is unknown. A guess is that another node was still writing out the copy of its disk. Neither a repeat without that copy nor the second run showed it.

## Results on one machine

| Commit | Set-up | Result |
| --- | --- | --- |
| eac7fd0 | Four nodes on loopback, signals only, 100,000 records a second | No broken promise |
| 665819a | `namespaces.sh` on 6 shared cores, 50,000 records a second | No broken promise, and 13.8 million records read back |
| 567155e | `namespaces.sh` with `--rate 1000000 --rooms 3000 --senders 40`, the data in memory | **Failed**: 337 of the load's seconds had a wait over 10 s |

The last run's rate was chosen without a trial, and other work took half of the machine's 32 cores. The generator made only 570,000 records a second before any fault, and 540,000 over the run. The waits were its own: of the longest in the measured time, 181.4 s, all but 0.2 s passed before the record reached a recorder. So the run doesn't show that capture lags at a million records a second, nor that it doesn't. It was not repeated.

Judged without the load's waits, it broke no promise in 1.5 million lines, 2,015 verdicts and 4,530 reads, and the load's 198 million records read back as sent. With one node faulty the probe waited at most 551 ms for an acknowledgement, apart from lines sent just as an outage began.

## After the fixes

A model that wrote none of the code ran these on f8015fe, on one shared machine of 32 cores whose load was 80 to 157. "Rig" is a tester's own load and checker, with kills, pauses, cuts, power cuts, and old and empty disks. **No acknowledged record was lost and no answer was wrong, but three runs of seven failed.** None was repeated.

| Run | Nodes | Records | Requests | Faults | Result |
| --- | --- | --- | --- | --- | --- |
| Rig, twice | 3 | 638,000 | 8,480 | 110 | Passed |
| Rig | 6 | 332,000 | 4,217 | 58 | Passed |
| Rig | 6 | 317,000 | 4,109 | 55 | **Failed**: one `export` took 13.9 s, against the checker's 12. It [waits twice](open-leads.md#logs-and-nodes) for a server that is half cut off. |
| `tools/faultcheck` | 3 | 13.7 million | 5,120 | 18 phases | **Failed**: 79 needless refusals of closed rooms, after a recorder was killed as all nodes returned. The timing fits [an open bug](bugs/recorder-that-ends-in-an-outage-refuses-every-closed-room.md). |
| `tools/faultcheck` | 6 | 13.6 million | 5,158 | 18 phases | Passed |
| `namespaces.sh --rate 100000` | 4 | 32 million | 4,546 | 18 phases | **Failed**: acknowledgements took up to 26 s [while 240,000 logs opened](bugs/opening-many-logs-at-once-lags.md), and 11 splits were listed late. The load ended before the last nine phases. At half that machine load a start with no fault took 4.8 s, against 4.5 s on d583ae0. |

These runs had no full, frozen or rotten disks, retention, seals, upgrades or wrong clocks, and no change of membership but `replace`. Two small commits to the product came after them, 1091264 and a0cc81f.

## With zones and silent recorders

A model that wrote none of those rules ran these on one shared machine of 32 cores, whose load was 40 to 120. It wrote the fixes that lie between the two commits. **No acknowledged record was lost and no verdict was wrong, but one run of three failed.** None was repeated on the same code.

| Commit | Run | Records a second | Result |
| --- | --- | --- | --- |
| f53240c9 | `namespaces.sh` | 20,000 | Passed, with 6.1 million records read back. cfadaba's judge finds 31 splits listed late or never: only 3 of 38 skips were named. |
| 265726d3 | The same, with the stricter probe below | 20,000 | **Failed**: at the end 75 closed rooms were refused, and 33 skips were never named. |
| 265726d3 | Six nodes in three zones, signals only, `--cut-off 0`. One zone ran alone for 11 s, and then lost its disks. | 8,000 | Passed, by cfadaba's judge. No node was ready before the sixth started. `seal` worked without one zone, and failed without two. |

In the failed run the roll had 37 silent recorders, as many as the probe had killed for good. One of those died while all nodes were down. That fits [the limit](bugs/recorder-that-ends-in-an-outage-refuses-every-closed-room.md), though no log says which one counted as cut off. The limit now also keeps young holes from being named, until a seal. The judge makes no allowance for it.

Eight real servers, two of them cfadaba's, also moved 150 rooms a run while one was cut off, paused, killed or gone. [What that found](unheard-runs.md#what-failed-on-the-way) is fixed. Five answers in the last two runs were refused for a stranger with no hint, in rooms whose replicas had all come to one server: one silent recorder is then enough.

Two clustered Alertmanagers paged for each of four splits, through kills of both and of the sweepers within `group_wait`. A kill of both pages again for old alerts. One alert was lost, to a kill of everything after its skip had proved to be a late parent.

| Changed test or checker | Is it as strict? |
| --- | --- |
| Schedule 720799 waits for a vouch before the last loss | Yes. It waits only where `remove --lost` has left two nodes, and forgives nothing afterwards. |
| Schedule 9720358 forgives the rest of a gap after `ErrInGap` | Yes. The position must be torn and unacknowledged, the gap must be named, and `checkMissing` still demands every acknowledged record in it. |
| `tools/faultcheck` lets a young hole go unnamed during cuts | The allowance is right, since no silence convicts. But a recorder is cut off until the end, so those skips were never demanded. The probe now goes on listing for 30 s after the cuts. |
| Two tests of an excuse on one node became a test that none gets there | No: both old pasts still agreed falsely. They are back, and the code is mended. |
| A first start needs every node; a run that never comes is `gap` | Yes, by the new rules. |
| Bad loads in place of drifts at a seam; both orders of a race; the tests of seams; `unread.txtar` | Yes, or stricter. |
| Open bugs of nodes, disks and runs that became limits | They were skipped, and their replacements run. Those assert the limit, not the answer that was wanted. |

### After the node was split

`namespaces.sh --rate 20000`, with the default 240,000 logs, ran once more on 9f02f3ee, to see whether a quieter machine ends the lateness. The machine's load rose past 120 again, so that is still unknown. **It failed.** Acknowledgements took up to 14 s with one node faulty, some splits were listed late or never, and 76 whole histories were refused at the end, as in the run above. The load's reading back fell into the phase that cuts off all nodes, so this run doesn't show that its records were kept.

## With a zone down, and seals by the nodes

A model that wrote none of 79b737bd, d74c838e, 64edf856 and 5f03fad9 read them, and checked 2d496ce6 against the five promises and these from the manual:

- Saved means in two zones, also for cfadaba's recorders after `admin upgrade`, which returns once no record lies in one zone alone.
- With one zone dead, paused or cut off, logs open, records are saved, and queries and seals work. An emptied zone refills. Moves wait for it, or it is removed as lost.
- `--seal-after` seals only what has been silent so long, by the last vouch that any node remembers, and nothing while over a fifth of the recorders are cut off.
- A seal leaves a named trace under `unheard`, and the recorder's return undoes both.

Six nodes in three zones each had a network namespace, on one machine of 32 cores with a load average of 90 to 180. `faultcheck run --every 2s --cut-off 0` ran beside `bench load --small --rate 2000 --rooms 200 --senders 8`. One faulty zone did **not** count as an outage, so a needless refusal or a late acknowledgement was a failure. A first try with the load's 60,000 rooms never got to its first fault.

| Run | Faults | Lines | Verdicts | Reads | Broken |
| --- | --- | --- | --- | --- | --- |
| New cluster | A zone killed, paused, cut off one way and both, emptied, rolled back; emptied after being alone with the recorders; one emptied while one is behind and one paused | 405,415 | 1,116 | 1,794 | **1** |
| Rolled from cfadaba, with its recorders | Spills into a zone that is cut off, then killed during `admin upgrade` and emptied right after it; alone with the recorders and emptied; paused; killed | 383,068 | 900 | 1,699 | 0 |
| Changes of map | A zone emptied, killed or paused during or just after `drain`, `activate`, `--copies` 4 and 3, and `add`; two nodes removed as lost | 331,630 | 1,089 | 1,641 | 0 |

Each ended by reading everything back with a zone dead. In a fourth run ten recorders wrote two lines a second each, with `--seal-after 10s`, and every room was asked about every 12 s. Three cut off with a zone for 50 s weren't sealed, nor was one that reached only one zone. One cut off alone, with a zone paused, was sealed after 25 to 36 s. Its room then agreed on what was captured, marked as sealed, and the trace outlived two emptied zones and a restart of all nodes. On its return the split planted meanwhile was named, and every log had all its records.

| Found | How | Rule | Test |
| --- | --- | --- | --- |
| `cat` stopped at position 63 of 261 saved, and named only 262-267 as missing. That unsaved tail had gone with its nodes between the head and the read, which failed as a whole. | The first run | The listing takes a new head, and reads what is left. | `TestAListGivesAllThatIsSavedWhenAnUnsavedTailGoesWithItsNode` |
| `admin upgrade` exited 0 without waiting for spills, if a node was down after the vote. | Reading | It waits, unless each zone has one node. | `TestAnUpgradeWaitsForAZoneThatDiesAfterTheVote` |
| A recorder that called again while logs were being sealed was written off all the same, until its next call. | Reading | The excuse spares those heard since they were listed. | `TestARecorderThatCallsDuringItsSealIsStillWaitedFor` |
| A log silent for 20 s was listed for a seal as silent for over a minute, on the word of a node that was cut off. | Reading | The last vouch that any node remembers bounds the silence. | `TestANodeThatWasCutOffLengthensNoSilence` |

After these fixes the first, second and fourth runs were repeated once, unchanged. The first and fourth passed. **The second failed once.** A `bisect` under way while an unsaved tail went with its zone refused with `lacks positions 61-70 (unflushed)`. Those were indeed unsaved throughout, but so was all that followed, and the judge demands the open range. Another model [fixed that](bugs/vanished-tail-is-named-in-part.md), and itself ran the second once more, unchanged, at a load average of 30 to 70. It passed, with 1,298 verdicts and 2,091 reads. The race is rare, so it is the test that shows the fix, not that run.

The fault simulation's audit, changed for four copies, demands the same as before with two or three. Its last loss is stricter, and the moved test of one zone keeps its assertions.

Only read, with nothing found: the backup rule of a cluster of two, and the repeated call, which the restarts above may have used. Not run: uneven zones, more than 16 seals, and the refusals that a seal's trace causes.

One suspicion proved wrong: that a cfadaba recorder's close, or a tail that it inherits, may count as saved in one zone after `admin upgrade`. That recorder counts copies only for packs. A close is a `Declare` and a tail comes from an `Open`, and the node that coordinates either [counts zones](zones.md#the-rule), whoever calls. `TestAnOldRecorderClosesNoLogInOneZoneAlone` shows the first with cfadaba's own program. The second rests on reading its source, and on `TestANewRunBuildsOnlyOnRecordsThatTwoZonesHold`, which tests the coordinator's side.

## After the recorder's restructuring, and with healing

A model that wrote neither checked the five promises, the 30 s within which a split is listed, and these from the manual:

- The others take over a silent node's rooms, and a second node may then fail. One that returns gets them back.
- An emptied node refills before it answers, and the map can change meanwhile.

Both runs had `--small --replicas 3,4,5 --rate 3000 --rooms 500 --senders 8`, on 32 shared cores whose load average reached 450. Each ran once.

| Run | Lines | Verdicts | Reads | The load's records read back | Broken |
| --- | --- | --- | --- | --- | --- |
| `namespaces.sh` on 7afb8ff1, with 360 s of load | 923,867 | 816 | 2,465 | 1,113,460 | 0 |
| Six nodes in three zones, just after 53840837, with `--heal-after 10s` and `--cut-off 0` | 430,771 | 723 | 1,425 | 769,641 | 0 |

In the second, a node was paused, cut off from its peers, or lost, each time until it was healed. After the pause and the loss a node of another zone was killed, which didn't count as an outage. It ended by reading everything back with two disks gone.

The earlier failures of `namespaces.sh` were at 20,000 records a second or more, so this doesn't show that they are gone. Refills took seconds, and no vote needed the emptied node.

| Changed checker of `bench load` | Is it as strict? |
| --- | --- |
| A read may stop short | On records, yes: every count and digest is still compared. It doesn't check that a short read had reached `ReadBytes`. |
| The peer is read up to a marker, and again after an election | The marker is stricter. The retry was **not** as strict: under retention, each one took a later edge and excused more messages. The edge is now taken once. |
| A surge lengthens the wait for an acknowledgement | Yes. It is only when to give up, and other runs keep their two minutes. |

One read-back had failed just after a node's return, on an `expired` that the next head didn't confirm. A node that was down keeps what the others expire, and `TestTheEdgeOfRetentionGoesBackWhenANodeReturns` gives that very sequence. The checker had assumed that the edge only advances. It now also starts again if the next head's edge lies before the last one's, and then compares more records.

## With the queue, bundles, merging and the stored feed

A model that wrote none of the product ran these on ten cores of one machine, at up to a tenth of the full load. **No acknowledged record was lost and no verdict was wrong, but seven runs of thirteen failed on lateness or needless refusals, among them all three of `deploys`.** One of those also listed splits under the wrong kind, since its sweeper was given the wrong reducer.

Besides [the thirteen above](#what-is-promised), the manual promises these:

| Promise | Where | Schedule |
| --- | --- | --- |
| Saved means fsynced twice, also with bundles, whose followers don't open them | capture, operations | `power` |
| Saved means in two zones. With one zone down logs open and queries work, and an emptied one refills. | operations | `zones`, where one faulty zone excuses nothing |
| Merging changes no answer, nothing expires early, and what has expired isn't missing | storage, capture | `expiry`. Only the load's records expire, and only its own reading back judges them. |
| Repair and a new sweeper go on from their stored places, and miss nothing | capture, operations | `power` kills the only sweeper, and then puts back an old disk |
| Capture never stops in an upgrade, a node can go back after a crash, and cfadaba's recorders go on working | changelog, operations | `upgrade`, which ends with bundles on |
| A replica that moves loses nothing, and is never blamed for the move | capture | `deploys`, with `bench fleet` as the load and as a second judge |

The schedules are in `tools/faultcheck/schedules`. Each node has an ext4 on a loop device in memory, which a power cut shuts down without flushing its log. A trial showed that this loses an unsynced append and an unsynced file. Fsyncs are quicker than a real disk's. Under this release's loads the nodes had 28 to 60 connections, enough for the socket loop.

```sh
SCHEDULE=power NODE_CORES=0-4 TMPDIR=/dev/shm taskset -c 5-9 unshare -m tools/faultcheck/namespaces.sh results \
  --small --replicas 3,4,5 --rate 125000 --rooms 6000 --senders 40 --workers 5
```

Runs at 50,000 had 2,400 rooms and 24 senders. `deploys` had `--rooms 3000 --servers 24 --rate 3000 --pages 100 --healthy 100 --seed 3801`, and opened 360 to 540 logs a second. The judge and the seeds were never changed. Schedules that failed were run again on later code and on more or quieter cores, **with no fix aimed at their failures**, so a later pass doesn't cancel one. Each schedule's last run is in bold.

| | Commit | Schedule | Records a second; cores | Lines | Verdicts | Reads | The load's records read back | Broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 7fb82e40 | `power`, bundles | 50,000; 5, shared | 858,233 | 1,194 | 2,562 | 11.6 million | 2 late listings |
| B | 7fb82e40 | `zones` | 50,000; 5, shared | 816,671 | 1,102 | 2,485 | 11.3 million | 23 late seconds of the load |
| **C** | fde1bcdc | `upgrade` | 50,000; 5 | 912,801 | 1,744 | 3,237 | 11.8 million | 0 |
| D | fde1bcdc | `deploys` | 3,800; 5 | 628,678 | 762 | 1,778 | 1.3 million | 19 late listings, 7 refusals, and 12 of the fleet's listings |
| **E** | cb571bba | `expiry`, bundles | 50,000; 5 | 395,908 | 770 | 1,456 | 10.9 million; 2.9 expired | 0 |
| F | cb571bba | `zones` | 50,000; 5 | 837,035 | 1,150 | 2,648 | 11.3 million | 14 late seconds, 128 refusals, 14 skips never named |
| G | 30d69312 | `deploys` | 4,200; 10 | 653,041 | 1,247 | 2,295 | 1.0 million | 1 late listing |
| **H** | 30d69312 | `power` | 125,000; 10 | 868,687 | 1,718 | 3,181 | 28.2 million | 0 |
| I | 30d69312 | `zones` | 125,000; 10 | 867,081 | 1,420 | 2,831 | 28.2 million | 26 late seconds |
| **J** | e1a4753b | `power`, bundles | 125,000; 10 | 867,724 | 1,448 | 2,848 | 28.2 million | 0 |
| **K** | e1a4753b | `each-fault`, for 360 s | 3,000; 16, shared | 1,480,605 | 1,354 | 3,936 | 1.1 million | 0 |
| **L** | da127b9c | `zones` | 125,000; 10 | 866,755 | 1,511 | 2,957 | 28.2 million | 0 |
| **M** | da127b9c | `deploys` | 4,200; 10 | 658,253 | 1,166 | 2,237 | 1.0 million | 15 late listings |

Three more starts were void: two ended at the first power cut, when the script read a pid from the dead disk, and one had a wrong flag.

- **A.** Two splits took 31 and 35 s, across the kill of the only sweeper. The load ended during the power cut on all, so the last two phases had none.
- **B, F and I.** The load waited up to 16, 14 and 23 s, and its generator ran up to 13, 13 and 12 s behind. None of the probe's own lines was late. In B and F that came after the power cut on all, while six nodes recovered on the generator's five cores. In I it began with one zone faulty, when the generator's share fell from 2.5 cores to 1.4 and other work seems to have taken about four of the ten. That was inferred from idle time, and not seen.
- **D.** The script gave the sweeper no reducer for the fleet's rooms, so it listed 12 splits as `disputed` or otherwise not as planted. With the reducer, G has none such. The five cores were saturated, the refusals named recorders that didn't answer in time, and the load ended before the last two faults.
- **F.** The probe killed a recorder 0.1 s into the power cut on all. All 128 refusals name one recorder, and all 14 listings are skips: [the known limit](bugs/recorder-that-ends-in-an-outage-refuses-every-closed-room.md).
- **G.** One split took 38 s. One of the fleet's, in a busy room with 53 restores, was still **unlisted after 71 s, though the sweeper's lag said that it had caught up**. `bisect` named it. Its export is listed at once, also when fed to a sweeper in 60 random batchings. A guess is `restAfterListing`, which puts a slow listing off for ten times as long, and which the lag doesn't count. It isn't traced.
- **M.** Under deploys the one sweeper again missed the 30 s, by 18 s or more. The probe stopped asking before all were listed. All 101 of the fleet's were.

| | H, three nodes | J, with bundles | L, six in zones |
| --- | --- | --- | --- |
| The load's longest wait in a second with one node or zone faulty | 2.1 s | 4.7 s | 5.1 s |
| ... the probe's on an open log, during short power cuts in turn | 1.0 s | 5.0 s | |
| The load's across a power cut on all, with the outage itself | 10.6 s | 8.8 s | 11.5 s |
| ... the probe's | 10.4 s | 18.7 s | 10.3 s |
| Until `ready` after a kill, early in the run | 1.6 s | 1.2 s | 1.5 s |
| ... after a power cut on one node or zone | 3.6 to 6.5 s | 2.7 to 8.7 s | 8.9 s |
| ... after one on all | 3.4 and 9.8 s | 2.7 and 9.7 s | 5.7 to 15.7 s |
| ... on an empty disk, with its folder's size by then | 10.9 s, 328 MB | 7.0 s, 360 MB | 11.8 s, 82 MB |

So a start after a power cut often misses its 5 s. With bundles a probe's line waited 8.4 s while one node refilled, which leaves little slack. Others' builds ran on J's cores twice, once at its 4.7 s.

The nodes' metrics showed merged blocks in C, D, E, F and L. In H and J nothing had been merged after three minutes of faults, so the power cuts amid merging are E's 19.

Not run: the full load, separate machines, real disks, bundles in zones or under deploys, erasure, seals, healing, and commits after da127b9c.

### Schedule 100771005

A replica moved through a server that was cut off, and 24 ms later went on at a third, from a state that its peer's records had made. The answer was `agree`, with that place under `unheard`, and the checker demanded all of a living recorder's runs. The checker was wrong: no record hints at that run, so to refuse is to refuse every reloaded room while anyone is cut off, which [was tried and dropped](unheard-runs.md). `TestAStayOnASilentRecorderThatAResyncEndsIsOnlyNoted` already demands this answer.

`mayPassOver` allows it only for a run with automatic positions and no acknowledgement, whose server was cut off from two nodes or more, before a restore that is covered, and at or after a place that the report lists. A split that lasts must still be found. One that healed inside such a run is missed, as the report says it may be. Nine forged answers fail, and so does a system that lists nothing, in 20 runs of 20.

### Changed tests

| Test | Is it as strict? |
| --- | --- |
| Three tests of `wire` use the queue | Yes, with the same limits. The order is the queue's own doing, with several workers. |
| `flow`'s rig, and the two tests moved to `merge_steps_test.go` | Yes, but those two have left the race step. |
| `TestAFeedNamesNoRoomOutsideThePrefix` has one more field | Stricter. |
| `FuzzParse` gives a line a position before printing it | Yes: only stored records are printed, and other positions are left alone. |
| `rig.rot` reaches frames with no payload | Yes: the same byte of every other frame. |
| `TestACoverFreesNoSectionWithOtherBytes` opens the room itself | On records, yes. It no longer demands that the section is opened unasked. |
| A trial on real processes asks `dump` again if it took over a second | **No**: on a slow machine a missing copy gets up to 20 tries to appear. That trial isn't in the repository. |

The rewritten fixture of merged files, `FuzzDecodeLabel` and the steps of `bench aged` were not read.

## At level 3

A model that wrote none of the product made these, on four cores of a machine whose load average was mostly 40 to 90.

### What is promised, and what holds it

| Promise | Before | Now |
| --- | --- | --- |
| The five promises; old and empty disks; a listing within 30 s | [Rows 1 to 13](#what-is-promised) | The same. `each-fault`, `power` and `registry` put back an old disk, and all but `overload` an empty one. |
| Short records lose nothing and change no answer | On by default, but nothing showed it | Each run but `upgrade` must raise `unfounded_records_total`, which only short records can. |
| Merging changes no answer | All but `each-fault` have periods of a minute or less | The same. At this load every merge spells its records out, so one build had them all stay short. |
| Rot is mended | The simulation only | `rot` flips bits in one node's blocks, deletes a file, refills another node and loses the third. |
| A registered recorder's silence bears only on its own rooms, and no run is missed (point 32) | **No schedule had a registry** | `registry`, on PostgreSQL, in Go and through `record`. A kill or a cut excuses nothing in another room. Ten rooms close, and have their fault on a recorder that no node has heard. |
| Logs open and close by riders | Only under `deploys`, by the fleet's own judge | An eighth of the probe's rooms too |
| Shedding loses nothing, and gives no answer from partial data | **No**: the load's recorders wait when full, and so never shed | `overload`, which must raise `shed_ratio` |
| The sweeper's stream misses no split, and invents none | Row 13 | The same, and [with flipped bits](#flipped-bits-and-lost-records) |
| `--live` (point 31); an export gives the same answer | No | `--live` as each live room's fault shows, and each room's export at the end. Both are judged as `bisect` is. |
| `compare` and `rebuild` (points 36 and 37) | No | At the end, with a node dead: each room's outcome and first event, and the faulty replica's state or a refusal across its gap |
| An upgrade to level 3, and going back before it | `upgrade` | The same, from 98968dba |

The packages' tests alone hold `expect`, tags, narrowed headlines, reducers with two outcomes and `--check-fix` (points 33 to 35, 38 and 39). So they do for a registry that is down, and for the order of shedding and its promotions.

### The runs

The loads were chosen before the first run, and no seed or limit was changed. `bench load` had `--small --replicas 3,4,5 --rate 20000 --rooms 1000 --senders 12 --workers 2`, and `each-fault` 360 s. `deploys` had `--rooms 1000 --servers 12 --rate 2000 --pages 60 --healthy 60 --seed 4401`, and `overload` had `--rooms 1000 --servers 100 --rate 4000 --pages 30 --healthy 30 --seed 4402 --forms hashes`. The probe adds 4,000 lines a second. Disks were in memory. The runs on 6bfcd213 had the earlier probe. To save time, each of the last four began while the one before it was being read back. `rot` and `overload` weren't repeated on 49ccfca6.

| Commit | Schedule | Lines | Verdicts | Reads | The load's records read back | Broken |
| --- | --- | --- | --- | --- | --- | --- |
| 6bfcd213 | `power` | 862,251 | 1,852 | 3,637 | 4.5 million | 0 |
| 6bfcd213 | `deploys` | 618,757 | 945 | 2,117 | 0.5 million | **1 late listing** |
| 6bfcd213 | `upgrade` | 776,492 | 1,826 | 3,433 | 4.1 million | 0 |
| 6bfcd213 | `expiry` | 393,992 | 900 | 1,714 | 4.2 million; 1.3 expired | 0 |
| 6bfcd213 | `zones` | 812,509 | 1,407 | 3,027 | 4.5 million | 0 |
| 6bfcd213 | `each-fault` | 1,537,650 | 1,674 | 4,562 | 7.3 million | 0 |
| 1fd9e99c | `registry` | 665,706 | 1,372 | 2,770 | 3.5 million | **14 needless refusals, 3 late listings,** and 27 of the probe's own making |
| 1fd9e99c | `rot` | 732,509 | 2,090 | 3,842 | 3.9 million | 0 |
| 1fd9e99c | `rot`, with merges left short | 690,033 | 1,627 | 3,192 | 3.9 million | 0 |
| 1fd9e99c | `overload`, with 69% shed | 660,007 | 789 | 2,100 | 1.3 million | **2 late listings** |
| ca39c29b | `registry` | 665,719 | 1,459 | 2,836 | 3.5 million | **20 needless refusals, 3 late listings** |
| ca39c29b | `expiry` | 399,260 | 1,248 | 2,183 | 4.7 million | 0 |
| ca39c29b | `upgrade` | 783,496 | 1,963 | 3,838 | 4.1 million | 0 |
| ca39c29b | `deploys` | 626,466 | 1,259 | 2,570 | 0.6 million | 0, with no fix aimed at its failure |
| 49ccfca6 | `registry`, beside CI | 664,585 | 1,229 | 2,660 | 3.5 million | **59 needless refusals, 7 late listings** |
| 49ccfca6 | `upgrade`, beside CI | 782,316 | 2,029 | 3,859 | 4.1 million | 0 |
| 49ccfca6 | `expiry`, beside CI | 388,298 | 1,059 | 1,982 | 4.1 million | 0 |
| 49ccfca6 | `each-fault`, beside CI | 1,540,171 | 2,174 | 5,399 | 7.3 million | **1 late listing** |
| 49ccfca6 | `registry`, once more | 530,155 | 830 | 1,931 | 3.5 million | **11 needless refusals, 2 late listings** |
| 49ccfca6 | `power` | 811,107 | 1,665 | 3,469 | 4.5 million | **1 refusal with no range** |
| 49ccfca6 | `zones` | 808,002 | 1,493 | 3,206 | 4.5 million | 0 |
| 49ccfca6 | `deploys` | 566,675 | 829 | 1,979 | 0.5 million | **2 needless refusals, 3 late listings** |

- **`deploys`.** A skip was listed after 33 s, of which 10 are its grace. The cores were 99% busy, partly with builds. [That is a known bug](bugs/skips-are-listed-late-through-deploys.md).
- **`registry`.** In three of its four runs, all of the product's failures are in rooms whose `record` was killed and continued: [a new bug](bugs/killed-record-costs-its-rooms-the-registry.md). The schedule fails until that is mended.
- **`registry`, beside CI.** The load average passed 300. Nine refusals and three listings were of that bug. The rest came in the last minute, when other closed rooms were refused too, until the killed recorders' spools were sent. Most likely a `record` was killed before it had named its registry, and so bore on all rooms, as the manual warns. In a trial, one whose first read takes 400 ms does so if it dies after 1.3 s, and not after 2.3 s. The probe kills after 3 s, so **that cause is only inferred.** The repeat was to tell it from a regression, and didn't show it.
- **`each-fault`.** A skip was listed in time as a room that differs, and named only when the killed recorders' spools were sent. The judge excuses that if the log ends within 10 s of the hole. An outage stretched this one to 10.0 s by the probe's clock, and `record` stamps a line a little later. It stands as judged.
- **`power`.** A room with no `members` list was asked about 0.2 s after its first line, beside killed recorders. It was refused since another replica may have joined, as the manual says. That names no range, and the judge demands one. It stands as judged.
- **`deploys`, on 49ccfca6.** The cores were 96% busy, with the judging of `zones` too. All three listings are skips: two took 32 and 43 s, and one was unnamed after 40 s, when the probe stopped asking. One room and its export were refused at the end for a silent recorder, while the fleet still ran. Which recorder wasn't traced.
- **The probe's own 27.** Its first version planted skips in logs with automatic positions and no opening restore. The refusal as `earlier` is right there, and documented. Such rooms now give their positions, as they did before. Another model read that correction, and found it sound.
- **`overload`.** Two skips from during the overload were first listed 37 s after it, as rooms that differ.

With no registry the probe always has a killed recorder, which excuses refusals of closed rooms, and skips that are named minutes late. So only `registry` demands those answers during faults.

### Flipped bits and lost records

[An experiment](../experiments/flipped-bits) spoils short records and gives them sound checksums, as faulty memory would. It ran on 1fd9e99c with every merge left short.

| | Blocks spoilt | Verdicts | Result |
| --- | --- | --- | --- |
| On one node, under `rot` | 1,022 | 2,122 | Nothing broken. That node counted up to 1,003 damaged ranges. |
| On all three, twelve times | 8,375 | 1,087 | Nothing broken |
| Then each loses its first file | | 151 | Records are lost, and refused as `chain` with their ranges. No verdict or listing was wrong, and no record altered. One `cat` printed other hashes past the loss, as the manual says it may. |

### The design's rules, one by one

| Rule for short records | Today |
| --- | --- |
| 1. A node acknowledges only what it can spell out | Kept, by `ingest.bears`, and for imports by `founded`. Expiry keeps the values at a floor. |
| 2. A sum of the records, and each edit applied back | Kept. A pack that fails is sent whole. |
| 3. Every reader checks the chain | Kept for questions, visits and exports: `short.Speller` is the only way to records. **Not for the stream,** see below. |
| 4. Only copies that can be spelled out count | Kept for lost or rotten records. **Not for a record that memory has spoilt in a period that stays short:** it passes the merge and the scrub, and a peer copies it. [That has been fixed](bugs/spoilt-short-block-counts-as-a-copy.md). It can end in a loss, and never in a wrong answer. |
| 5. Forget only to get a second copy | Mostly. A log also forgets for a third home, at most once in 10 s, which costs only bytes. |
| 6. Older readers never get marks as values | Kept: nodes spell out for all but the stream and a peer that asks, and no short record is sent below level 3. |

The stream names no split, so it can't give a false culprit. A spoilt record raises an alarm, and the visit reads checked records. But the stream does bear on marks: a visit replays nothing that the stream has found calm, and goes by run and position, not by chain (`visit/brief.go`). It still compares the checked values itself. So a false `agree` needs a fault that only a replay shows, and a flip that turns just that record into the right one. That was reasoned, and not produced.

The other two lists were held against the code and the tests' names, less closely.

| Rules | Today |
| --- | --- |
| Numbered runs, 1, 2, 6 and 8, as carried over to the registry | Traces outrank it, a load fails if neither it nor the nodes take the run, and it is read by a write with a generation. Rule 8 is given up: a question may read it before any roll has failed, and the first after it hangs waits 2 s. |
| `--live`, 7 | Kept |
| Riders, 1 to 4 | Kept, but a claim shares its pack's fsync only as a rule. No record is sent before its run's base is saved. |
| Shedding, 5 to 7 | Kept |
| 8. Never shed catching up | It has a floor of 18% of a node, but third copies only 2 to 4%. |

## The schedule `registry` at level 4

The load was as above, on three cores of a machine with a load average near 100. The schedule, the seed and the judge were unchanged.

| Commit | Broken |
| --- | --- |
| ebf1e55b | 301 needless refusals, and 3 late listings |
| The next that touches this file | 0 |

- **Eight refusals, and the listings,** were in rooms whose `record` was killed and continued: [the rest of that bug](bugs/killed-record-costs-its-rooms-the-registry.md), which was then mended.
- **293 refusals** were of the probe's own making. It closed all its recorders before it read back, and since level 4 [a registry that no server can read](a-registry-on-the-roll.md) rightly refuses. It now keeps one idle recorder until the end. The same answers are demanded as before.

## Not checked

- Two outages in quick succession. In [a rehearsal](choosing-nodes.md#the-rehearsal-of-the-check) at 326d3d3, a power loss on all of three nodes and a sweeper, with one disk emptied, came 27 s after a cut from all. **Acknowledgements then took 11.1 s.** Nothing since has addressed that. Here the outages are four minutes apart.
- At the full load: four nodes after f95e55a, more than four after 9c65d9d, and any commit after 51b6eb6. A later one, e710dfa, changes when a reader polls again.
- Nodes of four cores, payloads of the default size, retention, and runs longer than 13 minutes.
- A history larger than the nodes' memory. These refills were served from the peers' page caches.
- A node left dead under load for more than 30 s, and a rollback of a whole machine.

## After the fixes for restarts and additions in an overload

`overload` and `power` ran once each on the code of 9d070e3f, with the same loads and seeds as their last runs above, two cores for the nodes and two for the rest. The judge found no broken promise in either. `overload` shed 32% at most, and its longest refusal took 14 s. `power` read 4.5 million of its load's records back.

## After the fixes for stalls and unnamed replicas

Each ran once, on four cores of a busy machine, with the schedules, judge, loads and seeds of [level 3](#the-runs). The model that wrote the fixes ran them. None lost a record or gave a wrong answer.

| Commit | Schedule | Time | Broken |
| --- | --- | --- | --- |
| 0d0c8e07, before the fixes | `deploys` | 263 s | 0 |
| d6beeb91 | `each-fault` | 508 s | 0 |
| f2e7a88b | `deploys` | 269 s | 0 |
| f2e7a88b | `power` | 305 s | 0 |
| f2e7a88b | `registry` | 242 s | **6 needless refusals, and 1 late listing** |

The two bugs show only now and then, as the first row does, so it is their tests that show the fixes.

All that `registry` broke was in one room, whose `record` was killed as the first position of one of its five logs was acknowledged. The room was refused until the other killed recorders' spools were sent. That fits [what is left of a known bug](bugs/killed-record-costs-its-rooms-the-registry.md), but the runs' claims weren't kept, so it is inferred. The schedule wasn't run again.
