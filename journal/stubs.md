# What an expired room leaves

**The problem.** Each room that was ever recorded stayed in the index, with all the runs of its last retention. Refills, patrols and `verify` went by all of them. See [the bug](bugs/expired-rooms-stay-in-the-index.md).

Each figure is from three real nodes on three cores of a busy machine, in one run unless two are given.

## The stub

Once every candidate of a room has said that it holds no record of it, two things happen (`repair/stubs.go`):

1. Each log's last run declares those before it spent, by the claim that an opening would make. No new meaning was needed.
2. Each node moves the room's runs and floors to one key of another kind (`store/stubs.go`). That loses nothing, so no reader changed.

| | Before | With stubs |
| --- | --- | --- |
| Runs kept of a log that was loaded four times | 4 | 1 |
| An empty node's refill, after 2,000 expired rooms | 0.7 s, 0.7 s | 0.4 s, 0.4 s |
| After 20,000 | 9.7 s, 9.7 s | 2.0 s, 2.0 s |
| `verify`, after 2,000 and 20,000 | 0.55 s, 0.75 s | 0.54 s, 0.57 s |
| Expired rooms that a patrol compares | All | None |

A stub takes 80 bytes a log in the soak, and 94 in its test, once it has reached the index's last level. Before that it isn't compressed, and takes 176.

**A wrong guess.** The stub was expected to save bytes for every log. But a log of one run already took about 94 once compressed, since a room's replicas share their hashes and tags. The gain is in logs of many runs, and in what passes over stubs. Trimming the claim to a name, an epoch and an end was dropped: verdicts use its members, times and tag, and it would take a write on five nodes for every log.

**What stays longer.** A room keeps its runs while it has marks, since those go by the logs' layouts. A run that has moved can't be the oldest, so the last unmoved one stays too. So do the run with the list of members, and runs that never closed. A room that never had a record isn't shrunk on its homes.

**The soak still grows faster than its stubs.** With 100 new rooms a second, a sweeper and a retention of 15 s, no record was lost in twelve retentions, and expiry was 2 to 5 s late. But the index went from 9 MB at 75 s to 19 MB at 180 s, and to 16 MB with the patch below. In a run with that patch, 9,367 of 15,000 rooms still had their marks after 150 s, where about 3,000 had records. Those took 8 MB, and kept their rooms from shrinking. The nodes [now offer such rooms again](bugs/last-visit-leaves-an-expired-rooms-marks.md).

## Why stubs don't end

[The patch](../experiments/ending-stubs) drops a stub after four retentions. Two replicas then load their room again:

| How | With the stub | After its end |
| --- | --- | --- |
| A restore, with or without a `from` | `agree` | `agree` |
| A restore with a provenance | `agree` | Refused as `unflushed` |
| The host's positions | `agree` | Refused as `gap` |
| No restore | `agree` | Refused as `earlier` |
| States that differed | Refused as `expired` | Refused as `earlier` |

And one node of three gets a backup, after the room has loaded again at positions 1 to 5:

| The backup has the old run | The log then reads |
| --- | --- |
| Open | Its expired records, a gap, and the new ones at 7 to 11. With no new load it stays `silent` for good. |
| Closed | Its expired records, and the new ones at 6 to 10 |
| As a stub | The new ones at 6 to 10 |

No rule for readers mends the first table. A snapshot from a forgotten run and one from a run whose recorder has never reached a node leave the same facts: a provenance has a random tag and a count, and no time. The first should agree, and the second must be refused. Host positions that begin at 5,000 are alike. So an end takes one of these, neither of which was built:

- **The snapshot says when it was taken,** and readers take one from before the last end for expired. That changes every recorder and the provenance, and does nothing for a load without one.
- **A room leaves a few bits,** in a filter for each partition. An opening that finds its room there begins after a blind stub at the partition's highest ended position, so no position is used twice and readers stay as they are. At two bytes a room that is 1.6 GB a year on each of twelve nodes. A new room that the filter mistakes would begin as if it had expired.

Either also needs a node whose disk is older than the last end to treat it as empty, before it serves anything.
