# The independent check

Written by a model that wrote none of splitpoint's code. The tool is `tools/faultcheck`; [docs/testing.md](../docs/testing.md) says how to run it.

**So far it has run only on one machine, at a tenth of the full load.** See [Not checked](#not-checked).

## What is promised

| | Promise | Where | How the log is held against it |
| --- | --- | --- | --- |
| 1 | An acknowledged event is on two nodes, and survives the loss of any one | The five | Every `cat` must hold each position acknowledged before it began, with the content that was sent. All logs are read once more at the end. One disk is emptied while all nodes are down. |
| 2 | A replay gives the same hash after every event | The five | Each hash from `cat` and `replay` must be the generator's own. Where it has none (a replay past the fault, anything past a gap), the same as the first time. |
| 3 | The culprit is the earliest, and never false | The five | A `split` must name the planted event, kind and replica, and at the end `healed`. A range that ends before the fault must agree. |
| 4 | Missing history gets a refusal that names the range | The five | A planted gap must be named exactly. Any other named range must begin past all that was acknowledged. `chain`, `expired`, `earlier` and `reducer` are always wrong here. |
| 5 | Capture lags 10 s at most, and nothing is answered from partial data | The five | Every line's wait is measured. `bisect` starts the moment that `Append` has taken a fault, and may not agree, even if that recorder was cut off just before. A silent recorder, and an `--until` past the end, get no verdict. |
| 6 | Any one node may be down | operations, capture | Outside an outage of several nodes, no answer for a whole history is a failure. |
| 7 | A node with an old or empty disk notices, refills, and only then answers | operations, capture | 1 to 4 throughout, and the time to `ready`. |
| 8 | A lost node can be replaced under load, with no restart of recorders | operations | The same recorders and cluster file serve the whole run. |
| 9 | A killed `record` is continued by the next, and a position sent again changes nothing | recording | Some rooms are killed half way, and sent again from the start. |
| 10 | A recorder that reaches no node spools, and catches up | recording | Some recorders lose the network for 15 s. |
| 11 | Only the end of the input closes a log | recording | Some are killed once all is saved, and must be refused as `unflushed`. |
| 12 | Exit codes match the outcome | commands | Checked on each answer. |

The docs also promise these, which this check leaves to the packages' own tests: fencing of two writers, sealing, retention, scrubbing, full disks, a full spool, restores, credentials, draining, exports and cases, and the sweepers' 20 s to find a split.
Each probe room has one fault at most, so *earliest* among several is the oracle's job, not this one's.

## Method

A probe room has three to five replicas that apply each round of concurrent events in different orders. It is healthy, or has a `misapplied` (lasting or healed), `order`, `skipped` or `duplicate` split, or a gap. Its generator and reducer share no code with splitpoint's. Live rooms go through the recorder package, and the others through `splitpoint record`.

Six askers run `bisect`, `cat` and `replay` as new processes all the while. Writers and askers share one machine's clock, so "acknowledged before the question began" needs no agreement between clocks. `splitpoint bench load` supplies the load, and reads all of its own records back.

Running and judging are apart, so that a log can be judged again, and so that the judge can be tested: its test forges a passing log in 13 ways, and each must be noticed.

## Where the check itself was wrong

| First version | Why it changed |
| --- | --- |
| Past a gap, `cat` had to print the replica's true state hash. | The hash is derived from the records, so past a gap it is not the replica's. `cat` exits 3 there. It now has to be the same each time. |
| `replay` might never refuse outside an outage. | It refused a log of which nothing was acknowledged yet, naming positions from 1 on, which is true. |
| Faults came on a fixed schedule. | A restarted node wasn't `ready` when the next one was hit, so two were faulty. That run had 42 more refusals of whole histories, around those overlaps, but no loss and no wrong verdict. The next fault now waits for `ready`. |

## Failures found

| Commit | What happened | Cause | Fix |
| --- | --- | --- | --- |
| bbb96ff | With four nodes under load, an old disk took 15.3 s to be `ready` and an empty one 15.9 s. `status --wait` took 16 s more. | Both waited for every peer's next round of repair, and under load rounds are up to 15 s apart. | The waiting side now hurries the peers. The next two runs took 3.7 to 6.4 s, and 2 s more. |
| e326997 | After a replacement, and with one node dead, the load couldn't read its records back. | Its cluster file was older than the replacement. It learned the new map, but its back-off for the node's old address still failed the next call. In a small repeat, 30 of 60 reads were refused. | eac7fd0, with a test: 0 of 60. The probe had missed it, since `admin` refreshes the file that it used. It is now given a copy of the first file. |

## Results on one machine

Commit eac7fd0. Four nodes and a sweeper, 100,000 records a second in 3,000 rooms for 190 s, and signals only. The machine has 32 cores and was shared, with a load average near 100, so the times say little of a quiet one.

The probe sent 762,881 lines, and got 1,104 verdicts and 2,426 reads. **The judge found no broken promise.** The load's 19.6 million records read back as sent, with one node dead.

| Fault | Longest wait for an acknowledgement: open log; new log | Slowest verdict | Until `ready` |
| --- | --- | --- | --- |
| The first 8 s: the load starts, and a node is paused while its disk is copied | 1,650; 2,444 ms | 2.2 s | |
| Killed for 6 s, and restarted | 445; 1,251 ms | 877 ms | 6.5 s |
| Paused for 13 s | 148; 503 ms | 381 ms | |
| Old disk | 188; 232 ms | 267 ms | 4.6 s |
| Empty disk | 4.1 s, for lines sent as the next outage began; 214 ms | 1.6 s | 5.4 s |
| All killed, and one disk emptied | 5.7; 8.4 s | 3.2 s | 4.7 to 8.6 s, and the emptied one 9.0 s |
| Two paused for 12 s | 13.7; 13.7 s | 5.7 s | |
| Lost for good, and replaced after 12 s | 206; 289 ms | 424 ms | 7.5 s |
| Another killed, until the end | 288; 453 ms | 1.8 s | |

The run before it, at e326997, took 19.2 s to refill the replacement.

## Not checked

Separate virtual machines couldn't be had when this was written. So nothing here shows that the promises hold:

- at 250,000 events a second, or on separate machines;
- under power loss: a killed process keeps its page cache, so no fsync was tested;
- with nodes cut off from each other, or one node from the recorders;
- with a slow disk.

The tool needs no change for those.

A second model, which wrote neither the check nor the code, read the three corrections against the judge. The first loosens only hashes from the gap on, which nobody recorded, and the second only a log with nothing acknowledged. The third keeps the run to one fault at a time, which is what is promised; but the judge puts no limit on the time until `ready`, so that has to be read from the table.
