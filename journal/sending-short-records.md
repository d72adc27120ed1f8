# Sending short records

## The problem

On `bench day` three nodes took 10 µs a record, of which packs and blocks were two thirds, and needed about 7. [Tuning had reached its floor](taking-packs-cheaply.md). With values of 0.2 to 5 KB a record took 470 bytes on the wire, nearly all of it a value that its log had just sent. A prototype that left those out broke promises 1 and 3: one lost record made 1,013 acknowledged ones unreadable, and one flipped bit convicted a sound replica.

Unless a line says otherwise, figures are from four cores of a busy machine, where one binary's time varied by half from one minute to the next. So only figures on one line compare, and bytes and counts are firm.

## Two designs

- **Short at rest.** A node stores short records as they come, and spells them out for a reader or a merge.
- **Spelled on arrival.** A node caches each log's values, spells each record out, and checks its chain before it acknowledges. Nothing changes at rest. `experiments/spelling-on-arrival` has its decisive part.

Both ran on the packs of `BenchmarkAStoreTakesTheDay`: 24 s of the peak with small values, and of a fifth of it with JSON. Times are µs a record on one node.

| | Whole | Short at rest | Spelled on arrival | ... if spelling were free |
| --- | --- | --- | --- | --- |
| Small: bytes on the wire | 82 | 56 | 49 | |
| Small: the store | 1.7 | 0.8 | 4.2 | 1.7 |
| JSON: bytes on the wire | 471 | 72 | 65 | |
| JSON: the store | 7.9 | 2.3 | 10.8 | 6.0 |
| Bytes in a fresh block: small; JSON | 21; 77 | 18; 23 | 21; 77 | |
| Cache after 24 s: small; JSON | | | 741; 761 MB | |

The last two columns are sums: the experiment's own time, and the whole path's drafts, blocks and index from its profile. The experiment's spelling allocates, and could be made quicker, which the last column bounds.

The generator's payloads, in young rooms of 200 keys at a tenth of the peak, take 88 bytes for 152, and so miss the aim of 80.

**The bill is close.** Seven bytes that cross zones twice cost $890 a month at the peak and list prices. Spelling on arrival costs $180 to $710 more in cores on small values, and $780 to $1,790 on JSON, where fresh blocks also take three times the disk. It spares the spelling for readers and the first merge, which was 7 to 12% of the nodes on the day.

**The risks decided.** JSON at the peak would need 3.8 GB of cache within 24 s. With a third of what it needed, 14% of the records were sent again, and a record took 273 bytes. That cliff comes with each restart and each growth of the fleet. And on small values it is no cheaper than whole records, which three nodes of four cores couldn't carry. Its verdicts read what they did before, where short records add a look back. The two weren't timed against each other on verdicts.

Short at rest has two prices. A recorder's wrong chain hash is found by the first read, and not before the acknowledgement. And the loss of every copy of a record, before its merge, takes up to 1,023 later ones along.

## A node that lacks what a run rests on

| Design | Why not |
| --- | --- |
| Store it, and only withhold the acknowledgement | The whole run that follows must then replace it: in drafts, in the index, in imports and in a replay. Each holding needs to know which of its positions can be spelled. |
| Log each refusal, and have a replay obey | It takes two passes, and a crash between a pack and its refusal still stores the run. |
| Keep it aside until repair fills the hole | Memory by the length of an outage, and pins on the write-ahead log |
| **Take none of it** | Built. A node holds each position in one form, and can spell all that it holds. |

That makes order matter. A pack names its sender, and a store takes one sender's packs in turn, also in a replay. What a replay finds unfounded gets a second try at its end, since it may rest on an import that was logged later.

**A wrong guess.** I reasoned that a run whose basis is damaged at a replay is lost to that node anyway, and dropped it. But read errors pass. Seed 1100000113 of the fault simulation then had an acknowledged record on one disk. A replay now takes such runs, and puts them in doubt.

It also means that a node which takes a run has the record before it. So four bytes of `Prev` do, in place of sixteen.

**The recorder keeps the whole records** in its batch, as it did, and sends those when a needed node turns the short ones down. To encode again from the spool would mean winding back the log's cut and state, with up to three runs in flight.

**Forgetting for a third copy.** The plan was to forget only for a second copy, since forgetting costs each key's value again. A node that has missed one pack then takes nothing of that log until repair reaches its very last record. With `bench load --senders 100 --rooms 4000 --payloads json --rate 25000 --fault restart`, one run each:

| | Records that the returned node turned down | Nodes' µs a record | From the kill to ready |
| --- | --- | --- | --- |
| Whole records | | 36.4 | 7.7 s |
| Forgetting only for a second copy | 41,000 | 20.4 | 2.9 s |
| **Also for a third, at most once in 10 s** | 8,000 | 19.1 | 1.7 s |

The last two times are within the noise of each other. The count decided.

**An overload** might have fed on itself, since a busy node is passed over and then needs whole records. With real recorders, small values, three nodes starved on one core and 120,000 records a second on offer, short records saved 91,000 a second and whole ones 73,000. The nodes turned down 2 to 6%. That is one run each.

## The day

At 8bc00491, on 32 cores that ran nothing else: `bench day --seed 7701 --forms hashes,bare --duration 48s --warm-up 8s --patience 10s`, with no registry, one run each. Fresh blocks were still made by zstd, which took 14% of the nodes. No log was lost and no answer wrong, and **none of the three was held**.

| | Saved of offered, thousands a second | Nodes' µs a record | Packs' cores | Acknowledgements' p99: three quarters; the node's return |
| --- | --- | --- | --- | --- |
| Scale 0.8 | 985 of 1,005 | 9.4 | 3.3 | 0.4 to 0.7 s; 2.8 s |
| Scale 1 | 1,196 of 1,256 | 8.5 | 3.6 | 0.6 to 1.2 s; 8.8 s |
| Scale 0.5, JSON | 616 of 628 | 13.2 | 2.4 | 0.4 to 0.7 s; 4.3 s |

Whole records had taken 9.7 to 10.2 µs at 0.8, and collapsed at 1. **The aim of 5 µs is missed on the day.** `bench load` with real recorders, small values and no sweeper took 4.2 µs for 5.9, but in only 4,000 rooms.

## The store, stage by stage

Nanoseconds a record on one node, for small values, from one profile each.

| Stage | Whole | Short | What sets it |
| --- | --- | --- | --- |
| Expanding | 277 | 146 | Many short matches. S2 would save about 100, for 18 bytes that cost far more between zones. |
| Reading the heads | 43 | 36 | |
| Checking | 284 | 96 | Two hashes of each body: a sum that the sender can make, and a fingerprint under a secret seed |
| Drafting | 299 | 211 | Five misses a run, and one a record |
| Making blocks | 555 | 189 | |
| Log, index, collector | 272 | 150 | |

| Change | Gain by itself |
| --- | --- |
| A body that the drafts know isn't checked again, and no tape is fetched for it | About 60, less 45 for the earlier look at the table |
| The table's buckets are fetched 64 runs at a time | About 20. A pack's 2,500 pages probably outrun the TLB. |
| Not kept: plain stores in that table, for atomic ones | About 15, for a data race |

## The recorder

`go test ./recorder -run xx -bench ServersAtThePeak/json -benchtime 1x` gives four recorders a server's share of the peak each, in real time, with no network. Each row adds to the one above.

| | µs an event | Writes to the spool's file | Bytes of those |
| --- | --- | --- | --- |
| Whole records | 68 | | |
| Short records | 57 | 5.6 | 27,000 |
| The spool hands out its lowest free pages | 27 | 1.1 | 9,900 |
| Its mirror keeps to a hundredth of a core, and not a tenth, within the same 10 to 50 ms | 22 | 0.6 | 8,200 |

I expected zstd to be the largest part, and it was the mirror. Free pages lay on a stack, which was soon in no order, so a record's six pages lay in six of the kernel's. What is left is flat: the append 15%, canonical JSON 14%, SHA-256 13%, the mirror 13%, zstd 10% and shortening 8%.

`record` took 17 and 19 µs for a line of 3 KB, where 98968dba took 29 and 27. For a line of 320 bytes it took 5.0 and 5.5, against 5.6 and 4.2.

## What was checked

`short_packs_test.go` in the node has the prototype's failures: a restore of all nodes, two lost homes, a cut that outlasts the retention, and a spoilt pack. `TestShortSchedules` adds missed and spoilt packs, and recorders that send whole records, to the fault simulation's other schedules. Its audit reads each disk by itself, so it spells values out with no ledger.

2,250 new schedules passed: 1,050 just before 5b2414ec, and 1,200 once the replay was mended. 1,700 were of that kind, and the rest plain, aimed, meeting, zoned and healing ones. At least 550 had records expire. **The aim was 5,000.**

Two homes with damage that they haven't found still acknowledge what rests on it. If the third has yet to get those records, they are `unavailable` until repair has brought values and records together. A test that read at once met that in 2 runs of 26. It now waits ten seconds, and also has the third home miss the pack.

A store that looked only at a run's last record, with a recorder that didn't forget after a whole resend, passed 24 of those schedules and the node's tests: repair fills most holes before an audit comes. `TestAShortRunIsTakenOnlyOnWhatItRestsOn` has that case.
