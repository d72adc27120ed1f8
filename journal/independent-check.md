# The independent check

Written by one model and repeated by another, neither of which had written any of splitpoint's code. The tool is `tools/faultcheck`; [docs/testing.md](../docs/testing.md) says how to run it.

**On separate machines it found no broken promise, at 250,000 records a second: a quarter of the full load.** A run at the full load, on one busy machine, failed because its generator fell minutes behind. Nothing was lost or wrong at the 540,000 a second that it reached. See [Not checked](#not-checked).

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

The README and docs/ promise more, which this check doesn't judge:

| Promise | Where | Who checks it |
| --- | --- | --- |
| The culprit is the earliest of several; `healed` and `lasting`; restores; `content` and `drift`; `--since`; only two faint kinds go unreported | README, verdicts | The oracle. **It [still finds](oracle.md) rare rooms with a wrong verdict.** A probe room has one fault at most. |
| The answer is the same with or without the sweeper's marks | README, verdicts | The oracle's tests. Here a sweeper runs, and questions come both before and after its visit. |
| A later writer fences the earlier; sealing; retention; rot is mended; a full or failing disk acknowledges nothing; a full or torn spool; draining; wrong clocks | capture, storage, recording, operations | The [fault simulation](fault-simulation.md), which has open findings |
| Damaged exports, cases and local folders give no verdict; credentials and revocation; limits on input; `Append` never waits | commands, storage, operations, recording | The packages' tests |
| Sweepers take over in about six seconds, and visit a changed room within 20; a webhook is retried | operations | The sweeper's tests, not under load with faults |
| A rolling upgrade | operations | Nothing with two builds |

## Method

A probe room has three to five replicas that apply each round of concurrent events in different orders. It is healthy, or has a `misapplied` (lasting or healed), `order`, `skipped` or `duplicate` split, or a gap. Its generator and reducer share no code with splitpoint's. Live rooms go through the recorder package, and the others through `splitpoint record`.

Six askers run `bisect`, `cat` and `replay` as new processes all the while. Writers and askers share one machine's clock, so "acknowledged before the question began" needs no agreement between clocks. `splitpoint bench load` supplies the load, and reads all of its own records back.

Running and judging are apart, so that a log can be judged again, and so that the judge can be tested: its test forges a passing log in 15 ways, and each must be noticed.

## Tests that were corrected, and whether they are as strict

Each was corrected by its own author after a failure, and then read by the second checker. Every reason held, but several corrections excused more than their reason did.

| Test | The correction, and its reason | As strict? |
| --- | --- | --- |
| This check | Past a gap `cat`'s hash need only repeat, since it isn't the replica's. | **No**: a hash that was always wrong passed, as it did for `replay` past a fault. The generator now works out both. |
| | A log with nothing acknowledged may be refused. | **No**: any refusal passed, also `unavailable` with one node down. It must now name positions from 1 on. In an outage it may be `unavailable`, and no longer anything. |
| | The next fault waits for `ready`, since a fixed schedule made two nodes faulty (42 refusals, no loss, no wrong verdict). | **No**: it dropped the overlap. `namespaces.sh` has one again, judged as an outage. |
| Simulation | A replica that is behind needn't reach another's `--until`. Two nodes can't save with one faulty. Pages that are written again and synced are on the disk. | Yes |
| | `agree` passes once a split and a gap have both expired. | **No**: a gap in any log excused it. Now every pair that could show the split must have one. What is left is a real limit, and [verdicts.md](../docs/verdicts.md#limits) states it. |
| | A gap that expired on some nodes may show again. | **No**: it excused every refusal, error and delay for that room. Now only a true `gap`. With both narrowed, 400 schedules with short retention pass (`-first 30001`). |
| Oracle | After retention, `agree` passes if only pairs with no common cut differ. | **No**, and no longer needed. Undone. |
| | `healed` isn't checked under `--quick`. | **No**: it hid a wrong "the damage is still there" in 9 of 1,900 rooms, and skipped the positions. Those are checked again, and such a report now says that it didn't follow the damage. |
| | An `order` split counts as lasting if its event does with another partner. | Looser, and documented. One of those 1,900 rooms needed it. |
| | A restore is not the range's end, so a difference only there needn't be reported. | Looser than the two faint cases. None of the 1,900 rooms needed it. Left as it is. |
| | A restore may stand for damage from a peer; expired positions and keys; a drift that a check showed before `--since`; ranks of drifts | Looser only where the logs can't show more. Read, not measured. |
| | Three small changes in 3320345, to restores of an empty state, hidden changes and unknown values | Only skimmed. The last makes more values unknown, so it is looser. |
| Store | A failing disk strikes within 130 writes, not 300, and power is cut at every 7th, not 23rd. | Yes: the test still demands that the failure strikes. |
| Recorder | Its model counts an opening as a second copy of a tail. | Yes, for a model: the simulation audits the real disks. |

## Failures found

| Commit | What happened | Cause | Fix |
| --- | --- | --- | --- |
| bbb96ff | With four nodes under load, an old disk took 15.3 s to be `ready` and an empty one 15.9 s. `status --wait` took 16 s more. | Both waited for every peer's next round of repair, and under load rounds are up to 15 s apart. | The waiting side now hurries the peers. The next two runs took 3.7 to 6.4 s, and 2 s more. |
| e326997 | After a replacement, and with one node dead, the load couldn't read its records back. | Its cluster file was older than the replacement. It learned the new map, but its back-off for the node's old address still failed the next call. In a small repeat, 30 of 60 reads were refused. | eac7fd0, with a test: 0 of 60. The probe had missed it, since `admin` refreshes the file that it used. It is now given a copy of the first file. |

## Results on separate machines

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

## Not checked

- The 10 seconds at 250,000 events a second, which is a million records, and that load on separate machines at all.
- Payloads of the default size, retention, more than three nodes on separate machines, and runs longer than eight minutes.
- On separate machines, any commit after b078a52, such as 3320345 (verdicts) and 6aedf28 (expiry). The last run on one machine has both.
