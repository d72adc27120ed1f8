# Cheaper reads, and what grew with a room's age on a node

## The problem

On the day at a quarter of its size, reads took a third of the nodes' CPU: 96 s of one node's 286. Of that, 35% went into encoding what had just been spelled out, 31% into spelling and 19% into looking back. The sweeper then took another 89 s to decode its share. On the long day, other work grew with the logs that a room had ever had.

Figures are from four cores of a machine whose other 28 were busy, and whose host took up to a third. Compare them within a table only.

## Who spells, again

| Option | |
| --- | --- |
| A quicker second encoding | Saves the node a third at most. Not built. |
| The node looks back, and sends the values with the short blocks | It still decodes and parses every body, about a third of its cost. Not built. |
| The reader asks for what it lacks | A round trip for each step back. Not built. |
| **The node sends blocks as they lie, with the earlier ones that they may rest on** | It goes by headers alone: back to a multiple of 1,024, a checkpoint, a gap, or six minutes. |

[The first prototype](../experiments/readers-spell/README.md) lost because every reader had to know. Now only `Client.Read` does, and it returns whole records whose chains it has checked. The grounds needn't be right: if a chain fails, the reader asks the same node for whole records, and that looks further back or notes the damage. What rests on a floor's values, or on over 2 MB of blocks, the node spells out at once.

`BenchmarkAStoreIsRead`, with 1,200 rooms of small values and two minutes of records, reads the end of every log. These are for each record that was asked for, from one run:

| The last records of each log | Node, µs | Reader, µs | Bytes |
| --- | --- | --- | --- |
| 30,000: whole; short | 1.06; **0.07** | 0.33; 0.59 | 9; 15 |
| 1,024 | 1.26; **0.08** | 0.45; 0.76 | 11; 18 |
| 16 | 16.2; 2.8 | 1.0; 11.4 | 58; 429 |

So the sum halves, but **the reader pays more, and a small read gains little.** A reader keeps spelled blocks for as long as anything holds their records, so a repeat is free. Scans of blocks and exports still get whole ones, since an outline needs the columns, and an export the fewer bytes.

Then the speller stopped parsing each body a second time and copying each value before, and the look back went by keys' numbers. Two runs of each in turn, in the reader's µs:

| | 16 | 1,024 | 30,000 |
| --- | --- | --- | --- |
| Small values: before; after | 9.5, 9.3; 8.1, 7.3 | 0.59, 0.61; 0.54, 0.53 | 0.51, 0.52; 0.52, 0.49 |
| JSON | 13.2, 13.7; 12.2, 13.5 | 1.88, 1.84; 1.55, 1.75 | 2.18, 2.12; 1.76, 1.79 |

I had expected a quarter. SHA-256 is a quarter of what is left, and the rest is flat.

## What grew

| Cost | Cause | Change |
| --- | --- | --- |
| [A small fleet's polls](bugs/each-poll-of-a-small-fleet-looks-back.md) | Each looked back anew | The store goes on from the last. |
| [Gathering](bugs/ended-logs-put-every-block-out-of-step.md) | An ended log put every block out of step | Only logs of the block's time count. |
| [Saving a room](bugs/each-save-writes-every-ended-log.md) | It wrote every log | A base, and the changes since |
| [Repair's rounds](bugs/repair-compares-every-ended-run.md) | Each listed and hashed every run | Only the runs that grew |
| The watch for silent logs, 7% of the nodes' CPU with four old rooms | A room with a seal was laid out anew each second in which it got a record | Only for a sealed run's own records |
| A checkpoint in an early run | It copied all the later runs | Only that one |

On a small long day with four rooms of 1,000 moves, once each, repair's comparisons fell from 5.2 CPU-s to 2.4, and the watch from 3.7 to 1.1. All of the nodes' work went from 44 to 40, with other changes between the two runs. Saves were too few to show there.

## What is left

- **Those two still go over all of a room's runs after each claim, import or expiry,** so their cost isn't flat.
- A save still encodes and hashes all of a room's runs, and a round adds up their digests. A head, a poll and a streamed block go over them too. Each is some tens of nanoseconds to a few hundred for a run.
- **A copied short block is spelled out before it counts,** which [keeps one node's fault from spoiling two](bugs/spoilt-short-block-counts-as-a-copy.md). That was 27% of a returning node's CPU, and 5% of all nodes' in a storm. It only gains what the speller did. Leaving it to the scrub would undo that fix.
- The index's first level holds up to twenty layers, and each walk opens them all. Walks were a tenth of the nodes' CPU with a retention of 100 s.
- A merge that spells records out is now the largest single cost: a fifth of the nodes' CPU on the long day, where reads are 7%.
