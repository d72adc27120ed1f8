# Doing without a zone

## The problem

Once [writers were held to two zones](zones.md), a zone's outage lost nothing, but little could be asked. A reader needed four of a room's five candidates, and a zone often has two.

| At cfadaba, with one zone of three down | Result |
| --- | --- |
| Live rooms on 6, 12 and 30 nodes | 72%, 77% and 65% were `unavailable` |
| `rooms`; `splits` | Failed; failed from 12 nodes |
| A new log, with the zone frozen | Waited 5 to 10 s: two polls each waited 3 s for a fourth candidate |
| A new log with `--copies 4` | Never opened if the zone had two of its homes |

A prototype of 39 lines changed the poll alone, and gave 200 of 200 rooms their verdicts at all three sizes. But over a dozen other places subtracted one from a count of nodes, and it trusted zones before anything made that true.

## The rule

Nobody counts. A caller hands the nodes that it hasn't heard to the map (`internal/cluster/quorum.go`).

| Question | Who asks |
| --- | --- |
| Could these save a fact by themselves? | A poll with a settled home, roll calls, musters, pokes, excuses, marks, following, a restart |
| Could a fact of this or any earlier map lie only on these? | A poll with no settled home, the list of rooms, a node that settles |
| Could these be all of a room's homes? | `splits`, the list of silent logs |
| Do the others speak for the cluster? | Changes of the map, expiry, `--seal-after`, witnesses of a kill, sweepers |

A poll turns those into its level in `tally.grade`, and `tally.unheard` alone decides who counts as heard.

## Older spills

Before `admin upgrade`, or before a third zone, a record may be saved on A1 and A2 alone.

| Option | Result |
| --- | --- |
| Count zones from level 1 on | Wrong. In the test the reader misses five saved records, and doesn't refuse. |
| Take the upgrade for the loss of a node | Safe, with no new field, but readers would need every node until the homes had mended. One death just after an upgrade would stop all rooms. Rejected by reasoning. |
| A flag that the admin sets after a wait, and nothing else | `admin add` of a third zone returns before its node starts, so nobody would set it. Rejected by reasoning. |
| **Chosen.** The map from which zones count is a move, and is marked `Unspread`. | A home settles from all nodes but one, so it meets A1 or A2, and its rooms can do without a zone from then on. Only what has no settled home counts nodes until the mark goes. `admin upgrade` waits and removes it, in 0.7 s on six small nodes, and so does the next move. |

## What counting zones would have broken

- **`remove --lost` in a dead zone.** After a loss readers need every node, so removing A1 with A2 still dead stopped all rooms. The map names the zone of the latest losses, and that zone can be done without.
- **A large zone.** With nodes 3, 1 and 1, no majority outlasts the first. A quorum is all zones but one, or a majority from two zones. Any two such sets overlap. The price is that the large zone can't change the map alone.
- **A zone with most of a room's homes**, as with five copies on those nodes. A reader that hears most homes takes them to know every run, and those of cfadaba can't be taught otherwise. So no log opens past such a zone.

## What still waits

`add`, `drain`, `remove` and `set --copies` wait for every node, as they do for one dead node. A drain couldn't end, since a hand-off needs all homes. A new node is down until it has started, which beside a dead zone would refuse its rooms. `erase` takes effect, and then waits for every disk. [Most of those moves were later let through](healing.md#moves-beside-a-dead-zone).

A paused zone gets half a second in a roll call, since [it alone may know a recorder](bugs/recorder-on-one-nodes-roll-is-not-waited-for.md).

## What was run

Real processes on one busy machine of 32 cores, once for each of 3, 6, 12 and 30 nodes and each fault, beside a sweeper and a recorder that kept 1,000 logs busy. The cut dropped all packets of the zone's listening ports, so its nodes could still call out. Seconds, from the least to the most of those runs:

| | All up | Zone killed | Paused or cut off |
| --- | --- | --- | --- |
| Opening 120 logs and saving | 0.05-0.17 | 0.05-0.11 | 0.05-0.21 |
| `bisect` of 60 live rooms, median; all agreed | 0.04-0.07 | 0.04-0.05 | 0.04-0.05 |
| `bisect` of a closed room that agrees | 0.04-0.16 | 0.04-0.11 | 0.54-0.66 |
| `record` of one line | 0.04-0.18 | 0.04-0.08 | 0.53-0.59 |
| `rooms` | 0.18-0.53 | 0.16-0.45 | 0.17-0.40 |
| `splits` | 0.02-0.09 | 0.02-0.07 | 0.13-0.20 |
| `admin set --retention` | 0.06-0.37 | 0.05-0.15 | 0.66-0.79 |
| `seal --silent-for`, with nothing to seal; `dump` | 0.02-0.13 | 0.02-0.06 | 1.0-1.1 |
| `status` | 0.27-0.61 | 0.53-0.57 | 2.3 |
| `verify` | 0.09-0.22 | 0.07-0.12 | 5.0 |

No round of the busy recorder but its first, which wasn't counted, took over 0.24 s. Each killed zone then came back with empty disks, and once it had refilled a second zone was killed: the 100 busy rooms that were asked agreed through their acknowledged records. Six nodes with `--copies 4` and a paused zone gave the same times. A cluster that cfadaba had set up was upgraded and lost a zone, and all 60 rooms agreed after each step of removing its nodes, and of replacing them. cfadaba's own reader refused 42.

| Fault simulation | Result |
| --- | --- |
| 500 schedules of outages, with 127 losses of a zone's disks | None failed. With readers that count nodes, 10 of 10 do. |
| 300 new ones in zones, and 300 of three other kinds | None failed. |

The first 60 outages had 24 failures, all the audit's own: with four copies it asked for four zones. It now asks for four nodes, in all three.
