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

## The whole day, at 8e3845ef

Three runs of each in turn, on 32 quiet cores of AMD EPYC, both driven by 8e3845ef's benchmark. These six are all the runs that were made. The hypervisor took 0.3 cores at most. Set-up took 40 to 50 s, and a whole run 200 to 208 s.

```sh
splitpoint bench day --seed N --json
splitpoint bench day --seed N --json --program OLD --registry=false --forms hashes,bare --patience 20s
```

The shorter patience only bounds the old release's runs: it cuts off its questions at 20 s, and its waits after the day. Four figures in a cell are the quarters: calm, storm, a node down, its return.

| 8e3845ef | Seed 8801 | 8802 | 8803 |
| --- | --- | --- | --- |
| Held | **No** | Yes | Yes |
| Logs lost; records read back, millions | 0; 113 | 0; 113 | 0; 113 |
| Wrong | 0 of 4,521 | 0 of 4,528 | 0 of 4,533 |
| Saved of offered, thousands a second; drained in, s | 1,215 of 1,254; 5 | 1,221 of 1,255; 5 | 1,222 of 1,254; 4 |
| Acknowledgements' p99, s | 0.55, 1.09, 1.50, 6.87 | 0.45, 0.85, 0.67, 6.14 | 0.61, 0.53, 0.93, 4.71 |
| ... the longest | 1.5, 2.1, 3.6, **12.4** | 1.3, 1.6, 1.7, 8.7 | 1.2, 1.4, 2.3, 7.4 |
| Pages' median, ms | 161, 183, 552, 1,618 | 122, 169, 283, 1,555 | 111, 164, 347, 715 |
| ... p99, s | 1.63, 0.63, 1.76, 4.44 | 0.46, 0.46, 1.24, 4.66 | 0.63, 1.93, 1.06, 4.75 |
| ... less waits for a skip | The same | 0.49 in the third | 0.63 in the third |
| Answers that waited for a skip; the longest; their first word's p99, s | 20; 11.6; 0.98 | 27; 11.4; 0.54 | 12; 11.8; 0.86 |
| Answers that waited for a load, s | One, 1.6 | One, 10.2 | One, 3.2 |
| Right: two hashes, `--live`, bare | 50, 50, 50 of 50 | 53, 53, 53 of 53 | 55, 55, 54 of 55, and a lead |
| Healthy rooms that agree; p99, s | 66 of 66; 8.3 | 63 of 64; 5.5 | 64 of 64; 4.6 |
| Splits listed; p99, s | 1,407 of 1,439; 79 | 1,368 of 1,388; 65 | 1,442 of 1,458; 57 |
| The nodes: cores; µs a record | 9.83; 8.09 | 9.59; 7.85 | 9.42; 7.71 |
| ... packs, blocks, Go's runtime | 3.89, 2.08, 1.21 | 3.58, 1.98, 1.21 | 3.58, 1.89, 1.16 |
| ... the sweeper's calls, openings | 0.62, 0.65 | 0.79, 0.60 | 0.84, 0.58 |
| ... the index, repair, vouches | 0.55, 0.42, 0.17 | 0.52, 0.49, 0.18 | 0.53, 0.43, 0.18 |
| Busiest node, %; largest, GB | 94.4; 2.40 | 94.6; 2.38 | 95.0; 2.34 |
| An opening and a close, ms | 0.61 | 0.53 | 0.55 |
| Ready in, s; CPU-s | 26.3; 96 | 23.0; 85 | 14.0; 52 |
| The sweeper: cores; µs a record; less its reducer | 2.90; 2.39; 1.65 | 3.82; 3.13; 2.15 | 4.03; 3.30; 2.32 |
| ... lag, s; GB; % of the nodes' work | 127; 4.65; 6.3 | 125; 4.78; 8.3 | 125; 4.81; 8.9 |
| Bytes in a pack; at rest; the index, % | 58.1; 24.6; 6.3 | 58.0; 23.9; 6.9 | 57.9; 24.1; 6.9 |
| The senders' cores | 9.8, and up to 2% of the real records unmade | 8.9 | 8.5 |

| 98968dba | Seed 8801 | 8802 | 8803 |
| --- | --- | --- | --- |
| Held | No | No | No |
| Logs lost; rooms not read back | 0; 18,676 | 0; 18,676 | 0; 0 |
| Wrong; time-outs | 0 of 4,442; 1 | 0 of 4,441; 1 | 0 of 4,445; 0 |
| Saved of offered, thousands a second | 825 of 1,253 | 819 of 1,254 | 738 of 1,253 |
| Acknowledgements' p99, s | 112, 99, 78, 61 | 106, 96, 78, 60 | 107, 93, 75, 56 |
| ... the longest | 119, 101, 80, 61 | 115, 101, 81, 61 | 117, 100, 80, 60 |
| Pages' p99, s | 16, 20, 18, 18 | 14, 14, 20, 11 | 14, 17, 14, 14 |
| Right: two hashes, bare | 0, 0 of 59 | 0, 0 of 58, and two leads | 0, 0 of 54 |
| Healthy rooms that agree | 0 of 68 | 2 of 61 | 4 of 68 |
| Splits listed | 6 of 1,680 | 4 of 1,620 | 18 of 1,318 |
| The nodes: cores; µs a record | 10.07; 12.2 | 10.26; 12.5 | 10.21; 13.8 |
| ... all calls, blocks, Go's runtime | 4.04, 4.30, 0.85 | 4.45, 3.80, 0.99 | 4.42, 3.82, 1.00 |
| Busiest node, %; largest, GB | 92.8; 2.68 | 94.7; 2.75 | 94.6; 2.68 |
| Ready within 40 s | No | No | No |
| The sweeper: µs a record; lag, s; GB | 4.9; 89; 6.1 | 5.6; 90; 5.6 | 5.6; 89; 5.0 |
| Bytes in a pack; at rest | 65; not taken | 67; not taken | 65; 38.8 |

Its waits fall by quarter only because the run ends. Its packs were late and so joined, which puts a room's replicas together: at a scale that it holds they take 94 bytes.

- **The node's return is the worst quarter by far,** for acknowledgements and pages alike. With the node dead, the other two keep up. The run whose node took longest to be ready had the longest wait. At scale 0.8, in shorter runs with no registry, it was ready in under 4 s. The cause wasn't traced.
- **Go's collector takes 1.1 cores,** with nodes past the 2 GB that they aim at.
- **The sweeper doesn't keep up, and doesn't fill its six cores either.** Its lag is about the age of the cluster, so some room waited from the set-up on. A guess: busy nodes ration its calls. So its µs are a lower bound, and no gain over the 5.5 at scale 0.8.
- The 68 splits that weren't listed, the healthy room that didn't get `agree` and the bare page's lead weren't traced.

## The whole day, at 71399da9

`splitpoint bench day --seed N`, three runs of each in turn, on 32 cores of AMD EPYC. Each commit ran its own benchmark, with a registry. These six are all the runs that were made, and each took 201 to 213 s. Four figures in a cell are the quarters, and an acknowledgement's is the worse of real and packed senders.

| 71399da9 | Seed 9501 | 9502 | 9503 |
| --- | --- | --- | --- |
| Held | Yes | Yes | Yes |
| Cores taken by the host | 0.06 at most | 0.01 at most | 0.06, 0.14, 0.07, 0.20 |
| Logs lost; records read back, millions | 0; 113 | 0; 113 | 0; 113 |
| Wrong | 0 of 4,520 | 0 of 4,515 | 0 of 4,536 |
| Saved of offered, thousands a second; drained in, s | 1,252 of 1,256; 1 | 1,252 of 1,255; 3 | 1,250 of 1,256; 4 |
| Acknowledgements' p99, s | 0.75, 0.90, 0.53, 0.89 | 0.51, 0.44, 0.45, 0.87 | 0.59, 1.45, 0.62, 2.03 |
| ... the longest | 1.4, 1.8, 1.2, 2.2 | 1.6, 1.5, 1.6, 2.7 | 1.7, 2.4, 1.4, 4.4 |
| Pages' median, ms | 49, 68, 90, 145 | 46, 64, 91, 128 | 42, 62, 88, 355 |
| ... p99, which is the longest | 148, 158, 247, 476 | 120, 155, 326, 906 | 150, 788, 405, **6,257** |
| ... less waits for a skip | The same | The same | 134 in the second |
| Answers that waited for a skip; the longest; their first word's p99, s | 18; 9.9; 0.23 | 27; 9.9; 0.36 | 13; 9.8; 0.39 |
| Answers that waited for a load; the longest, s | 4; 9.2 | 2; 8.3 | 1; 0.8 |
| Right, in each of the three forms | 52 of 52 | 47 of 47 | 54 of 54 |
| Healthy rooms that agree; p99, s | 61 of 61; 0.49 | 61 of 61; 0.41 | 61 of 61; 1.07 |
| Splits listed; p99, s | 1,539 of 1,539; 25 | 1,498 of 1,498; 18 | 1,327 of 1,330; 36 |
| The nodes: cores; µs a record | 8.23; 6.57 | 7.85; 6.27 | 8.19; 6.56 |
| ... packs, blocks, Go's runtime | 3.44, 1.42, 0.88 | 3.21, 1.32, 0.84 | 3.49, 1.41, 0.87 |
| ... the sweeper's calls, openings | 1.18, 0.35 | 1.22, 0.30 | 1.10, 0.35 |
| ... the index, repair, vouches | 0.27, 0.32, 0.22 | 0.27, 0.33, 0.18 | 0.30, 0.26, 0.21 |
| The busiest node's cores; largest, GB | 2.3, 2.9, 3.3, 3.7; 2.17 | 2.2, 2.8, 3.0, 3.7; 2.22 | 2.3, 3.0, 3.2, 3.7; 2.33 |
| An opening and a close, ms | 0.35 | 0.34 | 0.35 |
| Ready in, s; CPU-s | 5.7; 21 | 3.0; 11 | 3.5; 13 |
| The sweeper: cores; µs a record; less its reducer | 4.85; 3.87; 2.79 | 5.01; 4.00; 2.92 | 5.29; 4.23; 3.01 |
| ... lag, s; its stream's; GB; % of the nodes' work | 87; 14; 5.24; 14.3 | 70; 7; 5.16; 15.5 | 83; 4; 5.24; 13.4 |
| Bytes in a pack; at rest; the index, % | 56.0; 24.7; 8.9 | 55.9; 24.9; 9.6 | 56.1; 25.6; 8.5 |
| The senders' cores | 8.4 | 7.4 | 8.4, and 2% of the real records unmade |

| d4135aae | Seed 9501 | 9502 | 9503 |
| --- | --- | --- | --- |
| Held | **No** | Yes | Yes |
| Cores taken by the host | 0.56, 0.20, 0.01, 0.03 | 0.04 at most | 0.01 at most |
| Logs lost; wrong | 0; 0 of 4,525 | 0; 0 of 4,529 | 0; 0 of 4,529 |
| Saved of offered, thousands a second | 1,212 of 1,255 | 1,218 of 1,255 | 1,234 of 1,256 |
| Acknowledgements' p99, s | 0.69, 1.85, 0.90, 7.65 | 0.43, 0.81, 0.78, 5.77 | 0.37, 1.43, 1.03, 3.88 |
| ... the longest | 1.8, 3.2, 2.2, **11.6** | 1.1, 1.6, 1.7, 9.1 | 1.1, 2.7, 1.9, 8.6 |
| Pages' median, ms | 225, 375, 332, 1,641 | 116, 143, 319, 762 | 110, 203, 321, 823 |
| ... p99 | 473, 1,507, 1,186, 9,354 | 313, 461, 837, 9,547 | 198, 789, 587, 7,399 |
| Right, in each of the three forms | 54 of 54 | 55 of 55 | 45 of 45 |
| Healthy rooms that agree; p99, s | 59 of 59; 7.0 | 64 of 64; 6.2 | 56 of 56; 3.5 |
| Splits listed; p99, s | 1,177 of 1,230; 94 | 1,268 of 1,296; 71 | 1,091 of 1,120; 86 |
| The nodes: cores; µs a record | 9.85; 8.13 | 9.61; 7.89 | 9.45; 7.66 |
| ... packs, blocks, Go's runtime, the sweeper's calls | 3.74, 2.14, 1.22, 0.65 | 3.69, 1.98, 1.19, 0.74 | 3.48, 1.90, 1.20, 0.82 |
| Busiest node, %; largest, GB | 94.8; 2.39 | 95.0; 2.37 | 95.4; 2.45 |
| An opening and a close, ms; ready in, s | 0.72; 24.4 | 0.62; 18.1 | 0.58; 8.2 |
| The sweeper: µs a record; lag, s; GB | 2.70; 133; 4.72 | 2.86; 129; 4.66 | 3.72; 85; 4.95 |
| Bytes in a pack; at rest | 57.9; 24.4 | 58.1; 24.1 | 58.1; 24.0 |

- **The return still fills the nodes,** at 92 to 93%, where the calm quarter takes under 60%. Packs are two fifths of their work. With seed 9503 the slowest page took 6.3 s there. The host took most from that run, and the cause wasn't traced.
- **Calm acknowledgements are no better,** and were slower in all three pairs.
- **The sweeper costs more, since it leaves less undone.** Its stream keeps up, but its other visits fall 70 to 87 s behind, so its µs are still a lower bound.
- With seed 9501 one post was vague, and one question after an incident was refused as `undecided`. Neither was traced, nor were the three splits that 9503 didn't list. With 9501, d4135aae refused three questions about a skip under 10 s old.

## Does the whole day fit the machine?

At scale 1, set-up to read-back took 218 to 267 s, with a cluster that collapsed. The senders offered the whole rate from 8 to 11 of their cores, of which 2.5 went into joining late packs. With seed 22 they woke within 31 ms at the 99th percentile. On a noisy host they woke 144 ms late, and the summary said so.

No cluster had kept up with scale 1 by then, so that case was a sum: the real tenth alone took 5.8 to 7.8 cores, and the packs at 0.6 about 2, so about 11 in all, of 14. With seven cores for each node and seven for the senders, the senders were the limit, and the summary said that too.

## What went wrong on the way

- **Packed senders couldn't catch up.** Each has one shipment under way, so any wait above 75 ms would have grown without end, where a recorder sends more in its next pack. They now join their overdue packs. Unbounded, that took 3.4 cores, and the senders woke 236 ms late and left 23% of the real records unmade. With two thirds of the cores for joining, its memory kept, and the spools off the nodes' disk, they left under 1%. Those three weren't measured apart.
- **The first small values were too easy:** 70 bytes a record in a pack, under the goal of 80. Random texts make it 94. With one packed sender it was 49, since a room's replicas then share a pack, so there are at least five.
- **The sweeper looked cheaper than it is.** It runs a Go reducer in child processes, which first showed as other work on the machine.
- **The fleet's read-back asked for 128 records of a log that was given 127.** It took a lost server's last saved position for a count, and under overload a gap had moved it. It now asks the run how many were acknowledged. It also compares contents, where it only counted.
- **The load's read-back passed a head that was one record short,** since it counted whatever else a block held. It now stops at the head's end.
