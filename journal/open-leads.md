# Open leads

Seen once, or found by reading, and not yet shown or traced. What has been shown is in [bugs](bugs).

## Verdicts and ranges

Rooms that failed `go test ./internal/lab/truth -run 'TEST$/^SCENARIO$' -rooms 1 -first SEED`, and that no open bug is known to explain:

| Test | Scenario and seed | What differs |
| --- | --- | --- |
| `TestCampaign` | `one_fault_ragged` 3009 and 5214, `a_fault_among_lives_in_a_small_room` 750099 and 14000150, `very_hot_key_ragged` 750190, `a_fault_with_own_hashes` 780166, `a_fault_among_lives` 13000097, 14000172 and 23000060 | The judge calls an `expired` needless. `TestAReplicaThatStoppedBeforeRetentionLeavesTwoPasts` shows that it isn't, and the judge has no allowance for it. |
| | `a_shared_fault_and_another_on_its_key` 14000088 | A page is refused as `reducer`, for a fault that both share past the page. |
| `TestLateCaptures` | `healthy_other_parents_under_one_id` 223, `a_fault_among_lives` 549, `a_merge_bug_among_lives` 427, `bad_restore` 404, `one_fault_ragged` 443, `healthy_lives` 1116, 2002 and 2028, `healthy_with_own_hashes` 2119, `a_fault_in_a_whole_state` 1103, `parents_that_come_late_among_lives` 4069 | A needless `earlier`, or one that depends on the way of asking, in logs with no opening restore |
| | `a_snapshot_that_is_spoiled_on_the_way` 1002, `a_fault_among_lives` 20 and 1036, `bad_restore` 1114 and 60073 | A wrong snapshot from before capture, with no `from`, is named where it is loaded. The judge wants where it arose. |
| | `state_that_only_own_hashes_cover` 3023 and 70029 | A healthy replica is outvoted by all the others, which share a drift from before capture. It looks undecidable, and has no twin rooms. |
| | `most_replicas_repeat_an_event` 4059 | A real repeat is named, where the other's opening restore lies just before its own. |
| | `one_key_drifts_on_most_replicas` 402, `shared_faults_of_any_kind` 428, `one_fault` 1066 and 2017 | The judge rejects a `drift` with no replica at an opening restore. In the first, a replica had really drifted just there. |
| | `a_run_of_skipped_events` 22000016, `bad_restore` 22000001 | Healed, though never equal; an innocent replica for a drift |
| | Three rooms at 32000004, 32000018 and 32000036, of `a_fleet_that_deploys` and `three_faults_on_one_key` | A false drift, a needless `earlier`, and not the earliest |
| | `a_fault_among_lives` 70035, `merge_bug_here_and_there` 70088, `a_fault_with_own_hashes` 70114, `a_merge_bug_among_lives` 70141 | Not read |
| `TestMergedSnapshots` | `a_run_of_skipped_events` 22000019, `bad_restore` 41066 | Healed, though never equal; whether a replica is named, by the way of asking |

- Healthy Yjs rooms with many loads were refused as `expired` in about 1 query of 15, under a retention of 15 s. Generated rooms with many moves don't show it. By reading, `checkTied` refuses while a closed log that stopped before the others' retention has yet to expire itself.
- A `misapplied` event was three times named as a `drift` in about 22,000 of a tester's rooms. In the one that was read, only one log holds the event, and another opens after it with a restore that has no `from`.
- Late views and merged snapshots are judged less strictly than others.
- Two testers' random rooms with late parents, resyncs and rollbacks gave many skips that their models hadn't planted, on d583ae0 too. Some are the models' own mistakes, and the rest weren't read.
- A joiner loads a replica's snapshot while a parent is late, and never applies it. The source is then said never to have applied it, though its log shows that it did.
- A spoiled restore with no `from`, taken while a parent is late, is refused as `earlier` in about 4 rooms of 1,000.
- A split stayed `healed: false` though all replicas in use end equal, where logs open with restores at different cuts (1 of 1,200).
- The sweeper doesn't list the difference that `checkListings` refuses. Nor did it list a drift that a check showed after expiry, in rooms that began late.
- Just after a sweeper's restart, 4 of 150 rooms with a healed drift that had expired were refused. Their stored state was probably older than the retention of 20 s.
- `--until` before a late log's first hole is refused as `earlier` in a healthy room.
- A loader with no `from` is outvoted by two replicas of another build, where only the builds differ.
- `--since` after a gap with no later check is wider than asked. A file from `export --since` refuses a named pair of which one had left, where its source agrees, and may list a replica that has moved as `behind`.
- An export that was made without the reducer named another real skip than its source (1 of 1,431). One of a Yjs room once dropped its source's `lasting`.
- `export --until` after a skip and 1,600 restarts took 25 s, against 4 s on d583ae0. `show` takes 10 s on a log with 3,000 restores.
- A named pair agrees over an expired difference on an untouched key, if one of the two moved with a late parent. The whole room refuses.
- With a named pair and `--until`, three of a tester's splits that d583ae0 called healed no longer are.
- With late parents, `--since` was refused as `earlier` in a few rooms where 9c810b3 named a split. It didn't recur in 2,500.
- Whole states that were never compared are refused past retention. That wasn't checked beside a late log with no restore, nor once a sweeper has compared anything.
- A split doesn't wait for a run between two others if its replica already had all before the culprit. So an earlier repeat or rollback on a server that is cut off may be missed until that is back. Nor does it wait for an expired replica that joins a running room there.
- `Pass.Finish` doesn't look at its context, so a long one ignores SIGTERM.
- By reading: in a log with no opening restore, a child that was applied before capture, and whose parent came late, is no longer a sign of a late start, so it could be named as skipped. An unnamed log that goes on past `--until` could get a healthy named pair refused as `earlier`.
- A sweeper under a wrong reducer may still [take a log for one that began late](bugs/wrong-reducers-marks-take-a-drift-for-a-late-start.md), if the event that it skips has no parent in that log.

## Logs and nodes

- Schedule 720799 of the fault simulation fails each time, on d583ae0 too. Of three nodes, one is removed as lost and another is lost 0.7 s later, and a live log stays `unflushed`. By reading, its recorder's new session can't be declared on one node.
- Schedule 9720358 fails about one run in six, on d583ae0 too. After a power cut tears a spool, the host sends again from the middle of the gap, and gets `ErrInGap`. The checker still counts those unacknowledged records as owed.
- A kill may pass for a cut with over 2,000 recorders, a slow `CatchUp`, a log in doubt, or one of two nodes down.
- By reading: a running recorder that sends any spool may excuse a paused old one with its address and credential. A run by number that a power cut takes may leave no gap before an automatic one. `findSilent` doesn't know of a disk that hangs.
- After all nodes were restored from a backup from before an upgrade, `bisect` once agreed over a lost split, while a recorder that had started since was paused.
- After a restore of all nodes, a running sweeper went on listing a split in a room that the backup lacks.
- `cat` and `diff` exit 3 as `expired` in about 1 query of 1,000 at a retention of 10 s. Only `bisect` and `export` begin again when expiry overtakes them.
- One run in the middle of an upgrade gave four passing refusals as `chain`.
- An `export` calls the roll and then asks for a fresh head, and each may wait. With a server half cut off and a node's restart it took 12 to 14 s, on d583ae0 too.
- With `--copies 2`, opening a log again copies its whole earlier run to a spare, and saving took 2.9 s.
- A `drain` of the second node of four had not ended after 150 s, with a fault every 10 s. A fourth node beside three full ones freed no space in 35 s. With a dead disk, `remove` had not ended after 30 s, and `--lost` refuses while the node answers.
- On a badly overloaded machine, one of six nodes that was killed for a second took 100 s to be ready.

## Connectors

- With a shared Yjs client id, 7 of 40 rooms name a later clashing pair than the first. In the one that was read the first pair had been deleted, so only `own_hash` showed it.
- Loads of a Yjs document that no later load continues stay in use. A sweeper took 2.2 GB beside one with 500 loads.
- After an upgrade from 9c810b3, 400 rooms with 899 posts gave six more, all drifts. Two look like old ones at new positions.
- A later incident on the same event isn't posted if it has healed when first seen, and the earlier one has left the list.
- `Finding.explains` may take a drift for an unrelated one of the same log that is no longer listed, and so not post it.
- Two skips and a drift went unposted under a retention of 30 s.
- A healthy room whose silent log ends in a hole was once listed as differing.

## Checkers that excuse too much

- Once a room's start is out of view, the judge of real states accepts any refusal as `expired` or `earlier`, unless the room is sound or all its faults are plainly in view. [Some narrower allowances](real-states.md#which-allowances-are-still-needed) have no twin rooms either.
- With its default flags `tools/faultcheck` always has a recorder cut off, so it demands a closed room's verdict during faults only with `--cut-off 0`.
