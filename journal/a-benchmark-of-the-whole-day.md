# A benchmark of the whole day

## The problem

No benchmark had the whole job. `bench load` saves 1.2 million records a second, but its logs never close. `bench fleet` has loads, moves and pages, but in 60,000 rooms it never finished, and so printed nothing. The two had been run side by side only on many machines. We wanted one command on one machine of 32 cores, which gives figures also when the cluster falls behind.

## The options

| | Senders' cores at the peak | |
| --- | --- | --- |
| The fleet in all rooms | 54 to 74, at 43 to 59 µs a record | Not run |
| A cheaper driver of real recorders, beside a graded sample | 21, at 17 µs; about 6 with nine tenths packed | Not built. It would be a third generator, and a storm in its rooms would have no truth. |
| **The fleet with small values for a tenth, and the rest packed** | 6 to 8 for the fleet, and about 3 for the packs | Built. Every real room is graded. |

The Zipf law's 45,000 busiest rooms are packed, but for one in 40. Servers are divided as rooms are, 100 real and 300 packed, so each has its 600 logs and the roll has 400. The real ones make the whole fleet's loads, checks and deploys. So a real recorder opens four times as many logs as it should, and batches them a little better, and a sick one touches four times its share of the graded rooms.

All rooms have the `objects` reducer, which 98968dba has built in too. With the generator's `kv` rooms, a sweeper would need one of two reducers as a command.

## What 98968dba holds

Single runs on 32 cores of AMD EPYC, with real fsyncs, and `bench day --scale S --seed N --program OLD`. All but the last had profile labels patched in, and eight cores for the sweeper, where it now gets six. The last ran while the hypervisor took three to four cores.

| Scale; seed | Saved of offered, thousands a second | Acknowledgements' p99; longest | Pages' p99 | Busiest node | Listed, p99 | Held |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5; 23 | 627 of 628 | 0.35; 1.0 s | 5.3 s | 90% | 66 s | Yes |
| 0.6; 24 | 747 of 753 | 0.89; 2.0 s | 12 s | 91% | 87 s | Barely |
| 1; 22 | 667 of 1,253 | 112; 122 s | 14 s, nearly all refused | 94% | Few were | No |
| 0.7; 32 | 643 of 877 | 76; 96 s | 17 s, mostly refused | 89% | Few were | No |

No log that was read back lacked a record. At scale 1 the real recorders never saved all, so their rooms weren't read. Two leads at 0.7 were graded wrong, [most likely by the judge's fault](second-reading-of-replaced-checks.md#positions-behind-a-backlog), and another answer [was wrong](bugs/check-after-a-cold-drift-is-named-as-a-second-split.md).

| The nodes' cores | Scale 0.5 | Scale 1, collapsed | The real tenth of scale 1, alone |
| --- | --- | --- | --- |
| Packs | 3.24 | 2.91 | 1.27 |
| Blocks | 1.99 | 3.45 | 0.81 |
| The sweeper's calls | 0.86 | 0.76 | 1.50 |
| Openings, and frames between nodes | 0.86 | 0.83 | 1.46 |
| Go's runtime | 0.44 | 1.05 | 0.44 |
| The index | 0.43 | 0.55 | 0.47 |
| Repair | 0.31 | 0.38 | 0.44 |
| **All** | **8.5** | **10.2** | **6.8** |
| The sweeper itself | 7.8, and 50 s behind | 4.1 | 6.3 |

At 0.5 a record costs the nodes 13.5 µs, and an opening with its close 1.9 ms. Two nodes at 75% of four cores, and so nine cores with all three up, leave about 7 µs. In a collapse the packed senders, which open nothing, get nearly all that is saved, and the real recorders wait minutes.

## With whole records, at 3b715260

`bench day --scale 0.8 --forms hashes,bare`, seeds 7701 to 7703, with no registry. Three runs of each in turn, on 32 quiet cores. By then openings rode in packs, and a busy fleet's rounds lasted 250 ms.

| | 98968dba | 3b715260 |
| --- | --- | --- |
| Runs held | 0 of 3 | 1 of 3 |
| Logs lost; wrong answers | 0; 1, untraced | 0; 0 of 10,958 |
| Saved of 1,005 thousand a second | 890 to 901 | 951 to 981 |
| Acknowledgements' p99 | 33 to 79 s | 5.2 to 16.7 s |
| A page's p99 | 17 to 24 s | 13 to 14 s |
| Pages right: two hashes; bare | 2 to 66%; 0 to 22% | 94 to 100%; 17 to 28% |
| The nodes, µs a record | 11.3 to 11.4 | 9.7 to 10.2 |
| Splits listed before the run ended | 13 to 43% | 9 to 21% |

Packs took 3.7 cores, blocks 2.9, Go's runtime 0.85, the sweeper's calls 0.7, openings 0.55, the index 0.35, vouches 0.27 and repair 0.25. A node took 2.3 to 2.5 GB, and the killed one 14 to 29 s to be ready. The sweeper was 89 s behind.

## Does the whole day fit the machine?

At scale 1, set-up to read-back took 218 to 267 s, with a cluster that collapsed. The senders offered the whole rate from 8 to 11 of their cores, of which 2.5 went into joining late packs. With seed 22 they woke within 31 ms at the 99th percentile. On a noisy host they woke 144 ms late, and the summary said so.

No cluster has kept up with scale 1 yet, so that case is a sum: the real tenth alone took 5.8 to 7.8 cores, and the packs at 0.6 about 2, so about 11 in all, of 14. With seven cores for each node and seven for the senders, the senders were the limit, and the summary said that too.

## What went wrong on the way

- **Packed senders couldn't catch up.** Each has one shipment under way, so any wait above 75 ms would have grown without end, where a recorder sends more in its next pack. They now join their overdue packs. Unbounded, that took 3.4 cores, and the senders woke 236 ms late and left 23% of the real records unmade. With two thirds of the cores for joining, its memory kept, and the spools off the nodes' disk, they left under 1%. Those three weren't measured apart.
- **The first small values were too easy:** 70 bytes a record in a pack, under the goal of 80. Random texts make it 94. With one packed sender it was 49, since a room's replicas then share a pack, so there are at least five.
- **The sweeper looked cheaper than it is.** It runs a Go reducer in child processes, which first showed as other work on the machine.
- **The fleet's read-back asked for 128 records of a log that was given 127.** It took a lost server's last saved position for a count, and under overload a gap had moved it. It now asks the run how many were acknowledged. It also compares contents, where it only counted.
- **The load's read-back passed a head that was one record short,** since it counted whatever else a block held. It now stops at the head's end.
