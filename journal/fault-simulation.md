# Fault simulation

Real processes can't lose power, and a run takes minutes. So `internal/lab/faultsim` runs the real code under `testing/synctest`. Its author, a model, wrote none of the capture code beforehand. All times are from a shared, loaded machine.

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
| About 3,200, 1,200, 900, 4,500 and 2,900, each stopped for newer code | 1, 0, 1, 1, 1 | Between `64282ec` and `ca50028`, while 17 to 25 were found |
| About 9,000 with a second writer (`-first 140001 -with "second writer"`) | 4 | `7eceac7` |
| 900 and 1,500 with expiry and a failing recorder (`-expiring -with recorder`) | 0, 3 | Just after the excuse for expired gaps was removed |
| 10,000 fresh seeds (`-first 600001`), 10 minutes on 6 cores | 0 | `f4b8246`, before the fix of 25 |
| 10,000 (`-first 700001`), and 4,000 with expiry (`-first 800001`) | 0, 0 | `b21e033`, `e07d11f` |
| 5,000 with rot (`-first 900001`) | 1 | `328c7c7`, before the fix of 26 |
| 10,000 (`-first 1000001`), 7,000 with a second writer (`-first 1100001`), and 7,000 with rot (`-first 1200001`) | 0, 0, 1 | `6132160` |
| 10,000 (`-first 1300001`) | 0 | `c19e4b0` |
| 2,500 with a failing recorder, 2,000 with rot, twice 3,000 plain, 3,000 with an old disk | 0, 1, 0, 0, 0 | Between `56d8b1f` and `faa8e9e`, while repair was rewritten. The failure is 29. |
| 3,000 (`-first 2500001`), 2,000 with expiry, 2,500 with expiry and a disk's fault | 0, 0, 0 | `faa8e9e` |
| With expiry: 2,000 with a disk's fault, 2,000 with a change of nodes | 0, 0 | `26a8519` |
| 2,000 with an empty disk, 2,000 with an old one; and the quick share 80 times over | 0, 0; 0 | The trial in which recorders spared a refilling node |
| 3,000 (`-first 3200001`), 2,000 with a failing recorder | 0, 0 | `fed1431` |
| 3,000 (`-first 3400001`), 2,000 with a slow disk or network | 0, 0 | `61110f6` |
| 10,000 (`-first 4000001`), with 2.9 million acknowledged records, 132,668 verdicts and 17,447 refusals | 0 | `cdeead2` |
| 10,000 (`-first 5000001`) | 1 | `692265f`, before the fix of 30 |
| 10,000 (`-first 6000001`) | 0 | `e710dfa` |
| 10,048 aimed, from 200,001 | 0 | With the fixes of the forks at the edge of retention, and of runs that came late or never |

The first 10,000 had 61,415 faults, 2.9 million acknowledged records, 132,170 verdicts and 17,348 refusals. No verdict was wrong. In 130 cases a verdict ended at a log's close or handover while the next writer had saved nothing, which no node can know of.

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
| 17 | The steady clock lived in the index. Built again while the wall clock had leapt, it began at the leapt time and expired a copy at once. | Audit, 20755 | Go on from the newest block |
| 18 | A read that expiry overtook waited for a dead node, after the others had denied having it. | Liveness, 16465 | A holder's denial ends the wait |
| 19 | Pebble takes rot in its manifest for a torn end. With only the list of tables left it numbered writes from the start, so old values would hide new ones. | A panic, 100792 | Compare the first write's number with the tables' |
| 20 | An unfenced run's fork was forgotten once a later run took over its base, and acknowledged records passed for superseded. | Promise 1, 130574 | The base keeps its rivals |
| 21 | `verify` read the index through its cache, and its manifest not at all. Rot that only a compaction met left the store failed for good. | 173197, 202483, 156784 | Read the files; build the index again |
| 22 | Two writers both lost, and left a bare claim of a live session. The log could be neither judged nor sealed. | Liveness, 181034 | Seal a claim that its recorder has given up |
| 23 | `agree` left out pairs with no cut left to compare, so a damaged replica could pass. | Promise 3, 402118 and 426183 | Equal pairs must connect all the replicas |
| 24 | A cluster passed for whole while a peer's memory of a disk was a round old. | A test in `internal/node`, about one run in a hundred | Show the wear after a round too |
| 25 | With only most of the homes, a reader trusted an unfenced run, whose rival lay on the other nodes. | Promise 1, 502619 | `unavailable` from that base on |
| 26 | A table's footer has no checksum, and a flipped bit in its version made Pebble panic at every start. | A panic, 907627 | Look at the version first |
| 27 | An unacknowledged record rotted on the only node that had it. The next run built on that tail, hole included, and refused the record when the replica sent it again. | 1243210 | Begin before such a hole |
| 28 | The checkpoint at which retention begins can be only on a node that has expired the later records too. Readers asked only the nodes that held those. | Liveness, 400837 and 401320 | Ask the others when they deny it |
| 29 | Damaged records expired on the peers, which is in no feed, so the node never compared that room again and never became whole. | Liveness, 2152947 | Compare damaged rooms in every round |
| 30 | A slow node told a reader of a close, and the others had answered before the last record came. The reader took that record for lost. The seed failed 9 runs of 40, and none of 80 afterwards. | Liveness, 5004170 | Poll again |

`TestSchedulesThatFailedOnce` runs these seeds in CI. 9, 13 to 15 and 18 have no other test.

23 had been known as "a split and a gap that have both expired", excused in the checker, and documented as a limit that no hash could lift. That was wrong. Ten thousand rooms with both never agreed; it took a log that had expired whole, and no gap at all. An excuse hides whatever else fits its words.

Plain schedules found about one failure in 3,000. Those with expiry and a failing recorder found one in 800, so `-with` and `-expiring` are worth a run after a change to either.

28 stayed open for a while, because the first guess was that expiry had overtaken the read. Asking again with a new head changed nothing: 26 of 48 runs still failed, against 24 of 40. After the fixes, each seed of 27 to 29 passed 24 runs of 24.

## Where the checkers were wrong

These three were corrected by their own author, and [read by a second](independent-check.md#tests-that-were-corrected-and-whether-they-are-as-strict).

- A replica that is only behind needn't reach another's `--until`.
- A gap that has expired on some nodes may still be named by another (seeds 11000 and 18229). That is no longer allowed, since readers wait for the last home.
- A cluster that is down to two nodes can't save while one is faulty (`world.spareless`).

These four were corrected later, by the model that fixed 17 to 25, and read by another.

| Seed | The checker demanded | It now allows only |
| --- | --- | --- |
| 148224 | No verdict over a fork, dated from the *first* writer's acknowledgement | A verdict asked for before the second writer had saved anything (`entry.disputed`) |
| 411380 | No error on a log with one writer | `ErrInGap` for an unacknowledged position that a power cut took from the spool, when later ones had been accepted (`entry.torn`) |
| 14286 | A whole cluster in the end | Damage in records that were never acknowledged, and that no node can serve (`beyondRepair`) |
| 402118 | Every replica in a verdict | Leaving out one whose log has ended and may have expired whole, if two remain (`departed`) |

The second reader saw each old check fail a sound run (for `departed`, seeds 800638, 800664 and 801016, since a rule new in `17bbd66` leaves such replicas out), and found no limit, timing or workload eased. `entry.disputed` stands, but three were wider than their reasons and are narrowed: `entry.torn` also covered records never accepted and power cuts that took nothing, `beyondRepair` a node without rot and the problems that `status` ranks after damage, and `departed` a log that was reopened, or had saved nothing and was too young to expire. Two changes outside the simulation are narrowed too: the oracle's allowance for a drift that was rolled back (`b1171d5`) needs a life that shares no later event with the other's log, and `TestSkimmingAgainstOracle` again holds the sweeper to the query's own split unless it has an `--until`.

## Aimed faults

Tens of thousands of random schedules had passed, and then a handful of scripted ones lost records or agreed over a split. More seeds would not have found them, for three reasons.

- **The workload lacked them.** Every record gave its position, no replica restored, and none opened a log without writing to it. There were never six nodes, so a draining node never stopped being a candidate.
- **The checker excused them.** A log that moved before its tail was saved was marked `contested`, which forgave lost records and `chain`. That was the design's behaviour written into the checker, and no promise says it.
- **They take four or five steps in order**, and must hit the few records that only two nodes hold. Repair closes that window within a second.

| Choice | The other way | Why |
| --- | --- | --- |
| An aimed fault is a script with random choices, and random faults fall around it. | Pairs of random faults, timed to meet | Not built. A wipe during a drain needs a cut, an acknowledgement, a drain, a pause, a wipe and a restart, on the right two of six nodes. Even the script shows it only in one schedule of 20. |
| Its room makes up events as the schedule goes. | Timing the fault to a generated room's bug | The fault decides when the split comes and where the restores go, and both depend on how long the cluster takes. |
| That room's checkers know a record by its content. | By position, as the first rooms' do | With automatic positions, the position is the system's answer and so can't be the checker's key. |
| New seeds, from 100,000,001 | New kinds in the old list | That would have given every pinned seed another schedule. |

### What they find in the released code

The code is that of "internal: move the packages into the design's folders", with `internal/lab/faultsim` taken from "faultsim: move between wrong clocks, and strike while rooms change homes". Of the first 500 aimed schedules, 304 fail. Each kind leads every tenth seed, so a seed's last three digits count all the schedules up to it. The last column counts only those with no second aimed fault, about 40 of each kind.

| The fault | What the checker saw | First seed | Schedules of that kind until then | Failed so |
| --- | --- | --- | --- | --- |
| A clean move drops the old server's tail | An accepted record is never saved | 100000030 | 3 | 26 |
| | The sweeper announces a false `drift` | 100000040 | 4 | 2 |
| | `agree` over the split | 100000090 | 9 | 1 |
| A lost tail is forgotten | A false `drift` | 100000011 | 2 | 1 |
| | `agree` over the split | 100000031 | 4 | 14 |
| A wipe during a drain | `agree` on a short log, and acknowledged records absent | 100000153 | 16 | 2 |
| | `agree` over the split | 100000433 | 44 | 1 |
| A takeover during a cut | `chain` for good, with no conflict | 100000002 | 1 | 18 |
| | `agree` over the split | 100000142 | 15 | 3 |
| Retention raised during a cut | The cluster is "whole" with too few copies | 100000006 | 1 | 20 |
| | Records expired early, and `agree` over the split | 100000076 | 8 | 3 |
| A wipe between two acknowledgements | An acknowledged record is lost | 100000005 | 1 | 27 |
| Read errors | The node doesn't start | 100000008 | 1 | 36 |
| | Pebble spins for ever, collecting a table's statistics | 100000018 | 2 | 4 |
| A start on a full disk | The node doesn't start | 100000009 | 1 | 42 |

The wipe between two acknowledgements had only been suspected, and the spin was new. Faults during a repair and during an expiry found nothing of their own.

### What they found in the fixes

On the last code, 2,000 new schedules passed at a0cc81f (1,000 aimed from 830,001 and 1,000 plain from 9,830,001), and 7,000 at 0884175. Two older seeds [still fail](open-leads.md#logs-and-nodes).

The fixes were written by other models, and fresh schedules ran as each landed. The plain ones were worth running again too: only they found four of these.

| What was wrong | Seeds | State |
| --- | --- | --- |
| A draining node was no spare, so one fault stopped a cluster of three. | 7000871 | Fixed |
| During such a drain, an emptied node voted before it had heard from anyone. | 7000541 | Fixed |
| A killed recorder's log read as closed once its spool was sent, while the restarted server had accepted more. One aimed schedule in 100 got a verdict on the short log. | 100001653, 100001169, 7002538 | Fixed |
| The old sweeper announced a `drift` at the restore after a gap, one schedule in 160. | 100001111 | Gone with it |
| A visit that only follows may discard its book and keep its pass. The saved book then clears the culprit, and queries `agree` or name a later one. | 100000055, 100000200, 100000332, 7020324, 7021405 | Fixed |
| A plain `misapplied` was refused as `reducer`, in one run of six. The cause is not known. | 100000325 | Not seen in 16 runs since the fix above |
| `agree` over a lasting split, where one log has expired whole and `--until` lies before its end | 100021073 | Not seen in 20 runs since a verdict must compare two replicas or refuse |
| One passing read error makes a node build its index again. On two nodes, with the third wiped, the claims are gone and a live log is `unflushed` for good. | 7002160, 7011148 | Fixed |
| Pebble spins if a node starts with a rotten table on a full disk. | 7002445 | Fixed |

| Schedules | Failed | Code |
| --- | --- | --- |
| 2,000 plain (`-first 7000001`) | 2 | After the nodes' fixes |
| 800 aimed, twice (`-first 1001`) | 17, 14 | After "succession, recorder: save every run's records, and let readers join the runs" |
| 1,500 plain (`-first 7002001`), and 700 with a failing disk | 7, 2 | The same |
| 3,000 aimed (`-first 10001`) | 18 | After "recorder: vouch for a dead recorder's runs until their logs can't go on here". 15 were the old sweeper's `drift`, and three the checker's mistakes. |
| 1,000 aimed (`-first 1`), 1,500 plain (`-first 7020001`) | 4, 2 | "verdict: replace the core with lineages, one pass and a judge" |
| 2,200 aimed (`-first 20001`), at 0.68 CPU-seconds each | 1 | The same, with a sweeper that starts again when it discards its book |
| 1,000 aimed (`-first 30001`) | 0 | "verdict: sweep a room afresh when its book is discarded in mid-visit" |
| 10,000 aimed (`-first 40001`), and part of 5,000 plain | 53, 2 | 51 hung on a mutex in a prefetch, which stops the simulated clock. Three were `disjoint`: two true, which the checker didn't know of, and one that should have been `expired`. In 8003864 `admin add` waited for a majority of the new map before it wrote the new node's folder, so with one node down the new one could not be started, and its rooms refused. |
| 10,000 aimed (`-first 60001`), 5,000 plain (`-first 8100001`) | 0, 1 | "membership: hand out a new node's folder once it is in the map". The one was a true `disjoint`, which the checker of liveness now allows. |
| 10,032 aimed, 5,040 plain | 1, 1 | Both were [the checkers' mistakes](#two-true-answers-that-the-checkers-rejected). |
| 2,000 plain with a second writer (`-first 8300001`, `8310001`), 200 aimed with clean moves (`-first 90001`) | 0, 0 | "faultsim: judge a read by its start, and know a true disjoint in a live room" |
| 10,080 aimed (`-first 100001`), 5,088 plain (`-first 8400001`) | 4, 0 | Two were [runs that came late or never](#runs-that-came-late-or-never). |

The new checkers were wrong four times, and were corrected by their author:

- They took a read that expiry overtook for a loss (100001077). They now read again.
- They took one restore for an earlier, lost one of the same state (100010982, 100012611). Restores now carry their own times.
- They counted a lost tail's records after its gap of one position had expired (100010047).
- They demanded a refusal after a power cut that followed a stop, though the spool then knows its end (100001508). A power cut now comes without that stop in half the cases, and the demand holds for those.

### Two true answers that the checkers rejected

**A read that overlapped an acknowledgement** (8203035, in 11 runs of 96). Two writers by number had forked a log at 4. A reader got the second's record at 32, and the checker found that the first's had been acknowledged there.
The first suspect was the new rule for two live writers, but that is only for automatic positions. Printing the times settled it: in all 11 the read began at 8.931 s, and the acknowledgement came 2 to 6 ms later.
The checker had judged by what was acknowledged when the read ended.

| Option | Trouble |
| --- | --- |
| Call all that follows a fork `chain` | It hides this seed, but the same race is there at the fork's first position, where the nodes hold one record and no sign of another. And a lost tail of two records that is sent again with other content would spoil the log for good. |
| Acknowledge only one writer | That is a fence, which [lost records](runs-without-fences.md). |
| **Judge by what was acknowledged when the read began**, as the checker of missing records does | None found. The range from the fork was `chain` in that very read, and 32 joins it once the nodes hold both. |

The excuse for a position at which both writers were acknowledged now goes by the same moment, which is stricter than it was.

**An empty log that had closed** (100075420). A replica closed its log before its first event, and went on at a server that was cut off. The other had nine events and shared none, which is the contract's `disjoint`.
The checker of live rooms had no case for that reason. It now allows it where just one replica has no record in the range, and the cluster had acknowledged nothing of that one. `agree` would have been the wrong answer: the unheard run had misapplied its first event.

### Runs that came late or never

Both seeds failed 10 runs of 10, also on code from before the day's changes to blind starts, and none of 10 after the fixes. The checkers were right.

**Two restores after two unknown runs** (100104823). Both replicas were on a server whose run reached no node, and one misapplied an event there. The next run restored both at one cut, unequal, which was named as a `drift`.
The rule for [a run that no node knows](runs-without-fences.md#a-run-that-no-node-knows) kept such a restore from being held against a peer's records, but not against another such restore. Now it is a root of partial sight, as after a gap, and the difference is refused as `earlier`.
The price: replicas with automatic positions that do start unequal, at a cut that isn't empty, are refused too. To spare a log's first record would have kept that `drift`, and with it a false one whenever the first run is the unknown one.

**A late tail between a head and a read** (100108592). The first suspect was the rule for two live writers, but this log gave its positions by number. A cut healed while a query waited for a read. The tail that came gave the next run's records other chain hashes than the query's head had, and it said `chain`.

| Option | Trouble |
| --- | --- |
| Pin each read to its head | The surest, but every source and caller changes, and a remembered view may name only nodes that are gone. Not built. |
| Read the head again after every query | A round trip for all, and any new run would send a sound query back to its start. Not built. |
| **After a read fails, compare `Log.Epoch` with a new head's** | A query or an audit then begins again, and other readers say `unavailable`. It needs the read to fail. |

Only a read of a log's end was held against the head, so a tail that moved records between two reads in the middle went unseen. Neighbours in the cache must now join too. A checkpoint, or a read with no neighbour, is still taken as it comes.

### Wrong guesses

- **The first takeover never got its `agree`**, in 50 schedules, though it got `chain` in nine. It asked once, within three seconds, and by then the new run had not yet closed the log beside the two homes. Asking for 15 seconds finds it in one of 13.
- **A simulated cut loses nothing.** As in TCP, what was sent arrives when the cut ends, even from a dead process, so a lost tail could come back. Aimed cuts mostly sever their connections first.

### One excuse

A run with automatic positions that has not reached the cluster can't be known of. If a later run has, its restore looks like a `drift`, and no log can say otherwise. The checker first allowed a `drift` there, and counted 8 in about 11,000 queries of the released code. Now it allows none, to a query or a sweeper: see [A run that no node knows](runs-without-fences.md#a-run-that-no-node-knows).

## The race detector

`go test -race` on the nodes' package died twice in two runs, with a SIGSEGV inside the race runtime. `runtime/time.go` gives all the timers of a synctest bubble one race context, which two threads can use at once; golang/go#78156 reports a crash of the same pair. On one thread it didn't crash, but the package was not done after six minutes. With a process for each test, all of capture takes three minutes on six cores. It found no race, and one test that failed when its blocks straddled the turn of a minute.

One later run did fail, once: a node wouldn't start on an unreadable table of its index. The store opens again when it meets such damage, but the node's own first reads could be the first to meet it, and those weren't tried again. That needs the node's facts in an older table than the store's, which 31 repeats never gave. `TestANodeStartsWheneverItsIndexFails` makes such tables and fails each read in turn. The node now opens its store again too.

## The closing runs

With bundles, 3,400 new schedules ran on 2bdc82c9, and two failed: [a move with no close](unheard-runs.md#a-move-with-no-close), and a refusal while a new node had yet to start. Both are mended and pinned. Without bundles, 10,000 ran on 3ed9b0af, in all ten families. A schedule there counted as hung after ten minutes, not two, since they ran at the lowest priority on a full machine. One failed, 887001400, and the stored feed was wrongly suspected. The schedule removes the only node of one of three zones. The checker still demanded copies in three zones, and then answers without one of the two that were left. All three homes had the record, and it fails alike with no fault but the removal. The checker now demands every zone that is left, and takes a node, not a zone, from a cluster of two zones. The seed is pinned. `admin remove` doesn't refuse a zone's last node, though the cluster then can't do without a zone.
