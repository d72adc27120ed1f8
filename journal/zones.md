# Saved in two zones

## The problem

A record was saved once any two candidates had it. On six nodes in three zones a room's five candidates are A1, B1, C1, A2 and B2, so a zone often has two. With the other zones stopped, cfadaba acknowledged an event in 42 of 60 rooms, and all 42 lost it with that zone's disks.

## The rule

Where a room's homes lie in three zones, whatever counted nodes for a write counts zones (`cluster.Domain`). With fewer zones it counts nodes, or one zone's outage would stop all saving. A node with no zone is a zone of its own.

| What a recorder is told is saved | Where it is counted |
| --- | --- |
| A pack | By the recorder. It also picks a spare only in a zone that it can't yet count on. |
| A claim, a close or a seal | By the node that coordinates it |
| The tail that an opening builds on | By that node, which has it copied to a second zone. The 39-line prototype lacked this, and an unacknowledged tail on A1 and A2 passed for saved. |

A hand-off, a drain and a removal needed no change: a copy goes only on receipts from all homes. Each row, and the hand-off, has a test in `internal/capture/node/zones_test.go` that failed with its rule taken out.

A lost tail that two nodes of one zone held still counts as saved, and so stays a hole. A recorder may have been told so before the cluster's upgrade.

## Recorders that count nodes

Those of cfadaba run for days after `admin upgrade`. A node knows them by the level that a connection states. The first three options were rejected by reading cfadaba's sender.

| Option | Result |
| --- | --- |
| Spares refuse each spilled run | Two refusals of a run end its log, and a room has two spares. |
| Spares fail any pack with a spilled run | A pack mixes those with runs of which the node is a home. They fail too, and the node counts as failing, so its own rooms spill to further nodes, which fail in turn. With a zone down that can stop all saving. |
| Only spares are held back | With `--copies 4` two homes share a zone. |
| **Chosen.** A zone's first candidate acknowledges by itself. Any other stores the pack, asks a candidate in another zone to fetch the spilled runs, and refuses the pack unless one has. | Two acknowledgements come from two zones, or one stands for two. An old recorder saves whenever candidates in two zones can reach each other, also with two of a room's homes dead. |

It uses the call that openings already had. The cost is two more round trips and a small block for each spilled run, for old recorders only. Their other runs cost a hash of the room's name. A refused pack is stored all the same, so each retry during a long outage of two zones is written again.

## What was run

| Check | Result |
| --- | --- |
| Six processes, two zones stopped, 60 rooms, then the third zone's disks lost | No room acknowledged, with this recorder or cfadaba's. With all zones up cfadaba's saved all 60, and none was lost. |
| The same, with this recorder on cfadaba's nodes | None acknowledged, and all 60 with all zones up. |
| 2,000 rooms of two replicas, 40 rounds of an event each, with all nodes up, with two dead in two zones, and with a zone frozen. One run on a busy machine. | A round's median was 0.14 to 0.15 s in each case, with either recorder, and its most 0.31 s. Every room's first log was whole after one zone's disks were then lost. |
| The same with a zone frozen and one more node dead | Either recorder saved 1,689 rooms. A sixth of all rooms then have living candidates in one zone only. |
| 1,200 new schedules of the fault simulation in zones, one of whose two recorders counts nodes | None failed. If that recorder hides its level, the audit of the disks fails in the second schedule. |

The test on real processes first waited 3 s for a lone zone to acknowledge, and so passed with the rule taken out: with most nodes down, a recorder turns to spares only after 4 s.

Readers came to [count zones](doing-without-a-zone.md) later.
