# Collating blocks, and jumping over the calm ones

## The problem

Something must look at every event of an unswept room once. [The sieve](the-sieve.md) did that on all cores, but it decoded every
record, numbered it again, and handed the pass a window each 2,048 events. It replayed to the end of the room, though the answer
is the first split that lasts. And each cold key cost a reading of all earlier blocks.

## The design

| Part | What it does |
| --- | --- |
| `block.Outline` | Finds from a block's flags the keys whose records are the same on every replica, and builds only the others' values |
| `collate.Collator` | Matches those as the pass does, replays each distinct record once, and carries what waits. It says "calm", or raises an alarm. |
| `collate.Survey` | Runs collators on legs of up to 524,288 positions, no further ahead than the pass has come, and at most three legs a core |
| The jump | Holds what each leaf assumed against the pass's state, ties it to the logs' chains, and lands from checkpoints and 1,024 records |
| Filters of keys | Twelve bits for each key of each block, by leg. A search for a cold key reads under one leg in a hundred. |
| Haste | Once a witnessed split has lasted for 65,536 events, nothing is replayed but a new difference. If all such splits heal, the pass goes back. |

Collation names nothing, so it can't give a false culprit by itself. A wrong "calm" could hide a split. So tests repeat each jump by
rounds and compare the whole states, and `--exhaustive` never jumps.

## What each part gains

All of it together, on a new room with faults, 20M events on three replicas, from an export, on 16 cores of a quiet AMD EPYC. Three runs
each, in turn. Both name the same culprit. [A far longer room](a-week-unswept.md) came later.

| | Seconds | CPU-s | Replays | GB read | GB of memory |
| --- | --- | --- | --- | --- | --- |
| Sieve (2f709c79) | 11.4 to 12.5 | 108 to 117 | 20.9M | 2.8 | 1.6 |
| Jumps (86a1017b) | 7.4 to 7.5 | 59 to 61 | 4.1M to 4.3M | 1.2 | 1.0 |

Step by step, on exports of `bench room`, three replicas, on four cores of a busy machine. Each figure is one run, and times moved by half between
runs, so trust the counts.

| Room | | Seconds | CPU-s | Replays | MB read |
| --- | --- | --- | --- | --- | --- |
| Healthy, 4M | Sieve | 9.1 | 23.5 | 3.4M | 259 |
| | Jumps | 4.0 to 5.2 | 14.7 to 16.0 | 3.4M | 226 |
| Faults, 4M | Sieve | 10.4 | 31.2 | 3.7M | 610 |
| | Jumps alone | 10.3 | 28.6 | 3.6M | 639 |
| | With filters, and haste in jumps | 12.1 | 27.6 | 1.5M | 316 |
| | And haste in rounds | 10.6 | 26.1 | 0.7M | 314 |
| Faults, 20M | Jumps and haste | 17.9 | 56.1 | 4.1M | 3,266 |
| | With filters | 19.9 | 55.1 | 3.8M | 1,042 |
| Many splits, 1M | Sieve | 14.7 | 37.8 | 2.7M | 43 |
| | Jumps | 12.4 | 30.8 | 2.5M | 75 |
| `--with all`, 100,000 | Jumps | | 41.1 | 0.24M | 1,736 |
| | With hashes in a life's index of uses | | 29.0 | 0.24M | 1,154 |

Collating takes 1.35 µs an event with no replays, and 1.95 with `kv`'s. The room with faults also has about 20 CPU-s that don't grow
with it, 5 of them on one core: one alarm sends a whole partition to rounds.

## Wrong guesses, and what is left

- **An outline is hardly quicker than a decoding** in this room: 0.70 µs an event against 0.77. A third of the records are loud, and
  it hashes their values too. The gain is in not numbering and comparing the rest.
- **Leaves for the whole room** would take 16 bytes for each key of each block, and gigabytes for a week. They are now dropped as the
  pass goes by, and only the filters stay.
- **A lead that grew with each leaf** ran millions of events ahead on many cores, and replayed them all just before the pass made haste.
- **Haste with 125,000 splits** read 3.8 GB, to show for each that the answer stood. It is now made only with under 1,024.
- **Records alone first,** and then the replays before the earliest witnessed split, would read that part twice. Going in order
  replays the same events and reads them once. Bisection still gives the lead.
- **The audit found** an event whose keys depend on the state, and which was still waiting when a later use of such a key was matched.
  That is now an alarm.
- **No gain:** a hot key or a fast room, in which some key never matches, and a fault inside a long partition. They go by rounds, as they did,
  after some collating in vain. The hot key took 11.8 CPU-s against 11.4.
- **A loss:** `--shape long-partition` with 1M events took 49 s and 111 CPU-s against 35 and 58, in single runs, with the same answer and
  as many replays. It read 1,023 MB against 471. An earlier profile had 4 CPU-s of collating, and 28 of rounds reading records again that
  the cache had dropped. [Most of that is since gone](hard-rooms.md).
- **`--with all` still takes about 95 µs a record.** It hardly jumps, since its lives are short. Six stages each read most of the room
  again, which doesn't fit the cache once it is decoded: `readStart`, `recollect`, `Life.index`, `Reached`, `recorded` and `ValuesFound`.
- **An `agree` on logs with no opening restore** still decodes them all for their preludes: 0.85 µs an event. The leaves have the keys that it needs.
