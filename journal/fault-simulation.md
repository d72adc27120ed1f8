# Fault simulation

Real processes can't lose power, and a run takes minutes. So `internal/faultsim` runs the real code under `testing/synctest`. Its author, a model, wrote none of the capture code beforehand. All times are from a shared, loaded machine.

## Choices

- **A process for each schedule.** Starting one takes 13 ms. A panic, a spin or a leaked goroutine is then one failure with a seed, which is how bug 3 showed.
- **Not fully repeatable.** That would take our own scheduler, and then it wouldn't be the real code. Each part draws from its own seeded stream, so faults and work repeat; goroutines and epochs don't. Of three rare failures run four times again, one came back.
- **A few kinds of fault in each schedule**, so that they meet. Half strike within 8 ms of a burst of records. Half the schedules give nodes 16 KB of memory, or a 16-second run would seldom make a block.
- **The disk wraps Pebble's crashable one**, adding death in the midst of a write, and Linux's failed fsync: the pages read back, later syncs succeed, and the disk never gets them.
- **The price of the fake clock:** it stops while anyone waits for a mutex. The debugger's `sync.OnceValues` around reads had to become a channel, and only syncs of records can be slow.

## Runs

| Schedules | Failed | Code |
| --- | --- | --- |
| 40, 200, 500, 1,500, 2,000, 2,500 | 13, 5, 4, 6, 1, 2 | Mended between runs. The first two include the simulation's own mistakes. |
| 300 with clock leaps, before and after the fix | 6, 0 | |
| 10,000 fresh seeds (`-first 10001`), 15 minutes on 8 cores, 0.54 CPU-seconds each | 8 | `cce7ac2`, before the fixes of 12 to 15 |
| 2,000 fresh seeds (`-first 20001`) | 1 | `c1744df`, after them |

Those 10,000 had 61,415 faults, 2.9 million acknowledged records, 132,170 verdicts and 17,348 refusals. No verdict was wrong. In 130 cases a verdict ended at a log's close or handover while the next writer had saved nothing, which no node can know of.

## Bugs

| | What was wrong | Found by | Fix |
| --- | --- | --- | --- |
| 1 | After a failed fsync and a restart, the log's last commit passed for durable. So did blocks found past the index. | Audit of the disks | Write them again |
| 2 | A start that failed between making a folder and syncing its parent left it unsynced for good. A power cut took all the node's data. | Audit | Always sync |
| 3 | Pebble spun on a failed flush while opening and closing, and on a rotten table. It panicked at a failed sync of a folder. | Hangs, panics | `store/indexfs.go` |
| 4 | A power cut kept Pebble's marker and lost its manifest, so the node never started. | Audit | Sync the folder first |
| 5 | A power cut undid the mending of a rotten block. | Audit | Flush the damage before the import |
| 6 | A drain never ended if a room expired between its receipts. | Liveness | Take new receipts |
| 7 | A known split answered an `--until` that wasn't flushed. | Promise 5 | Wait for the flush |
| 8 | A torn spool kept "closed" and lost the tail, and the shortened log got `agree`. | Promise 5 | The word holds the end |
| 9 | A poll found a new node not ready, waited for a slow one, and refused. | Liveness | Ask again meanwhile |
| 10 | A clock that leapt past retention dropped a node's copies. A reader that met only that one judged a shortened history, and once named a later culprit. | Promises 1 and 3 | A steady clock; a node that was long down keeps records longer |
| 11 | Deciding readiness took a fifth of a small cluster's CPU. | The profile | Halved |
| 12 | After `remove --lost` a record may have one copy, yet readers and new runs did without one node, and missed it. | Promise 1, seed 12924 | `Map.Lost`: hear all until settled |
| 13 | Rot in superseded records, which no peer has, kept the cluster from ever being whole. | Liveness, 14286 | Don't count them |
| 14 | A flipped bit in Pebble's options file stopped every start. | Liveness, 16679 | Delete it before opening |
| 15 | A replay gave wrong hashes just after the edge of retention. Probably expiry had overtaken it, and it started from no checkpoint. | Promise 2, 16176 | Refuse as expired |
| 16 | `status --wait` could say "whole" before the third copy of the newest records. A node that refused writes for lack of space passed for healthy, in its metrics too; and a store's feed named staged records up to two seconds late. | Promise 1, 237 and 18387 | Report a full disk; update the feed before a peer reads it |

9 and 13 to 15 have no test of their own.

## Still open

- After many flipped bits and restarts, a node that passed for whole would have lacked its third copy after a power cut (seed 20755). The cause is unknown.
- With a node dead, a query that expiry overtakes took 5 seconds to refuse (seed 16465).

## Where the checkers were wrong

These four were corrected by their own author, and still want a second reader.

- A replica that is only behind needn't reach another's `--until`.
- Once a split and a gap have both expired, no hash can tell whether it healed (`question.erased`).
- A gap that has expired on some nodes may still be named by another (seeds 11000 and 18229).
- A cluster that is down to two nodes can't save while one is faulty (`world.spareless`).
