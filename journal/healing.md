# Healing without an operator

## The problem

| At cfadaba | Measured |
| --- | --- |
| A dead node of six | 94 of 200 rooms kept two copies, also of new records, until someone ran `remove --lost`. |
| An emptied node, and then one more down | The refill stalled, and 69% of live rooms refused. A week's refill is expected to take 38 hours. |
| A scrub that met rot at 75%, and was stopped at 99% | It reported nothing, and began again. A pass is expected to take 75 hours. |
| `drain` with two nodes in a zone | The other took every room: 18 TB for a disk of 14, by arithmetic. |
| A node that ran for 1% of the time | `status` called it well. |

## Who may change the map

Only the authority signs maps, and it stays offline. These were weighed on paper, and only the last was built.

| Option | Why not, or why |
| --- | --- |
| A watcher with `admin.json` | The one key that can't be revoked would be online. |
| A healer's own key signs amendments to the map | Recorders of cfadaba verify the authority's signature alone. They would spool from the first healing until an admin's next change. It is also one more process to deploy. |
| No change of the map: a stand-in just copies the rooms | It needs no credential, and restores three copies. But the dead node stays a candidate, so a second failure still refuses: 10 of 20 rooms, below. |
| **The authority signs the possible maps in advance** | A permit is 64 bytes for each: the last map with one node absent, or none. Every release takes them, and a thief can do nothing else with them. None is signed that empties a zone. |

A version can't be used twice, so a permit runs out: it has 32 healings, or 20 KB as JSON on six nodes. Each change of an admin renews it, and takes a version past all the signed ones, which revokes the old. A version's remainder names the absent node, so two permits for one map never give a version two meanings.

Nodes choose a healing by the admins' Paxos. That would have given a node two new powers, and the voters refuse both: a proposal that the next admin would complete and sign, and a ballot too high to outbid.

An absent node that returns would hand its rooms off within ten seconds, only to copy them back. So it keeps them.

## When an emptied node may vote

A reader leaves out one node, trusting that two hold each saved fact. An emptied node breaks that only for facts that it had acknowledged. Once its peers know its new incarnation and have then all copied from each other, those facts are on the two other homes, and it is like a node that never took them. With two copies there is no such pair, and it waits as before. Voting as soon as it had told its peers was tried, as a check of the test: 29,990 saved records then had one copy.

It still prints `ready` only when it is full, since operators wait for that before they touch the next node.

| Order of a refill | Why not, or why |
| --- | --- |
| The end of each run first | It needs no new field, but takes a room that closed six days ago before most of today. |
| Times in the listing | A summary can't gain a field. |
| **A request names the greatest age that it wants** | The peer's index knows each block's period. Three such passes precede the usual one, and prove nothing, so they can't make a node ready too soon. |

Each extra pass walks the peer's index for what is still lacking, and lists the rooms again if they don't fit in memory. That cost wasn't measured on a large store.

## Smaller choices

- **The scrub** has to walk the whole index to report one bad file. It does so at once, and then not until it has read as many bytes of blocks.
- **A disk's outlook** comes from the sizes and periods of its files, so it survives restarts. A move is refused by the size that the disks will reach once expiry keeps up, since a drain on day 2 fits until day 6. A node's mean partition stands for all of its own, with a tenth to spare, so one giant room can mislead it.
- **A slow node** was first judged by the median time of its peers' calls. On real processes, one that was stopped for 300 of every 320 ms showed 14 ms: the calls had fallen in step with it. With varied pauses and the upper quartile it showed 171 ms, against 0.7.

## Moves beside a dead zone

A move does without nodes that couldn't hold a fact alone, under the old map and the new. A node that is added counts as down, so only the dead zone may get one. A drained node lets go without that zone's home only when one of its own zone has the room. Spares don't, since theirs is then the third copy.

## What was run

Six real processes in three zones on a busy machine, once. cfadaba had set the cluster up, and its recorder wrote 10,000 records a second to 200 rooms throughout. All 200 logs that were read back afterwards were whole.

| Step | Result |
| --- | --- |
| Two nodes of two zones killed at once | Not healed. 10 of 20 rooms refused. |
| One killed, with `--heal-after 10s` | Absent after 10.1 s, and copied 1.2 s later |
| Then a second, in another zone | 20 of 20 agreed. |
| Both return | Undone in 0.8 s |
| One emptied | It voted after 0.6 s, and was full after 0.8. The store was too small to show more. |
| With a zone killed: `remove`, `add`, `set --copies 4` | 11.7, 0.2 and 0.3 s. 20 of 20 agreed. |

The fault simulation found one older fault, at seed 600000189. A reader with an old cluster file asked a room's former homes for its marks, and waited 5 s for two silent ones. Healing makes such files common, so it asks again under the new map.

| Schedules after that fix | Result |
| --- | --- |
| 450 of healing: 148 take-overs, 56 votes before the refill's end, 150 removals beside a dead zone | None failed. The slowest verdict that was demanded took 1.5 s. |
| 100 of outages and 100 in zones, each with a node added, drained or lost | None failed. |
