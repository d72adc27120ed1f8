# Incidents that outlive their records

A known split vanished from `splits` when its records expired, and its link then led to a refusal. A bug that shows once a month left nothing to compare with. The figures are from a shared 32-core machine with a load near 100.

## Where they lie

| Option | Outcome |
| --- | --- |
| A mark of the room | Not built. Repair copies marks on a best effort, and only of rooms in a feed, and a hand-off drops them. |
| On the room's homes, with a hand-off of their own | Not built. It needs receipts, strays and a wait in `drain`, for a few hundred bytes an incident. |
| On every node, as one set that only merges | Chosen. No change of the map moves any. The budget is then the cluster's as well as a node's, and doesn't grow with the nodes. |

A round of repair compares one digest, and on a difference 256. It does so before it copies records, so the standing that gates votes, `status --wait` and `admin remove` covers the incidents too, with no new state. The price is that an emptied node copies up to 320 MiB more before it votes.

Nobody sends a deletion. Each node applies the same limits, so none brings back what another has dropped. Age goes by the earlier of the node's clock and its peers' latest. The store's steady clock was considered: it hardly counts downtime, so a node that had been off for a month would hand back cases that were due to go. Past the budget the cause that takes most loses its oldest, since oldest-first would let one bad deploy wipe out every other bug's only case.

## What is kept

Only what `bisect --incident` names with the listed kind and replica, as its incident or its lead. Keeping every listed split would need a way to take one back, and a sweeper can't always tell a split that was withdrawn from one that has expired.

A payload's shape holds its operation's word, so it counts as payload and isn't kept. The digest of the cause is. A case holds its report, so the two are one file. `serve` shows it without replay, since the reducer has probably been mended by then.

## What failed

- The first test waited in vain for an incident to turn into a past one. Expiry is in no feed, and a quiet room was visited every five minutes, so its keys stayed listed that long under a retention of seconds. The wait is now at most an eighth of the retention.
- A firing alert lay in the ledger with its keys and shape, for as long as its room differed. No repeat needs them.
- Under load, 3 of 314 new incidents showed as past for a moment: they were kept before their report reached the boards. One that was found within the last minute is never listed as past.
- The page's cached list showed an erased name for ten seconds. Each page now asks a quorum for the map, and waits for a new list only if a room has been erased since.

## While nodes fail

Four nodes, two sweepers and a retention of 30 s took 2,000 healthy events a second, and 1,000 rooms that each split. Meanwhile one node was paused for 4 s, and then another node and a sweeper were killed. With that node still down all 1,000 turned into past incidents, each with its planted event and a case. So they were after three disks had been emptied in turn and the fourth node removed. At both points 40 links were opened, and each showed its culprit from the kept case. An erased room was gone from the next page.

An earlier run, with 45 s, opened all 1,000 links with the node down, and all were right. That took so long that its script's timeout ended it before the last check. A link takes 1.6 s there, as a plain `bisect` of such a room does, since the records are asked first. The model that wrote the code made both runs.

## Left open

A room whose records had all expired was still refused in words that named a key. That came from the sweeper's marks, and is [mended in part](on-call-walk.md#content-in-the-marks).
