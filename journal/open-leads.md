# Open leads

Seen once, or found by reading, and not yet shown or traced. What has been shown is in [bugs](bugs).

## Verdicts and ranges

Rooms that fail `go test ./internal/lab/truth -run 'TEST$/^SCENARIO$' -rooms 1 -first SEED`:

| Test | Scenario and seed | What differs |
| --- | --- | --- |
| `TestCampaign` | `a_bug_that_comes_back_after_restores` 7200121, 8000028 and 11000190 | Past retention a split is called healed, though never equal again. |
| | `one_bug_many_times` 11000205, `a_fault_with_own_hashes` 11000275 | Not healed, though equal again |
| | `a_fault_among_lives` 11000120 | Whether `positions` has a replica whose lineage was left, by the way of asking. It passes on 9c810b3. |
| | `healthy_in_any_order_at_all` 11000280, `parents_that_come_late_among_lives` 11000379 | A page lies between an event and its late parent, and is rightly `behind`. The judge wants a split. |
| | `parents_that_come_late_among_lives` 132, 7000040, 70114, 70153, 9000023 and 9000084 | A restart's cut claims a late parent, in about 1 such room in 100. `behind` names the child first (`firstOf` in `verdict/behind.go`), or past retention there is a needless `expired` or a false `duplicate`, which looks undecidable. |
| | `one_fault_ragged` 3009 and 5214, `a_fault_among_lives_in_a_small_room` 750099, `very_hot_key_ragged` 750190, `a_fault_with_own_hashes` 780166 | The judge calls an `expired` needless. `TestAReplicaThatStoppedBeforeRetentionLeavesTwoPasts` shows that it isn't, and the judge has no allowance for it. |
| `TestLateCaptures` | `healthy_other_parents_under_one_id` 223, `a_fault_among_lives` 549, `a_merge_bug_among_lives` 427, `bad_restore` 404, `one_fault_ragged` 443, `healthy_lives` 1116, 2002 and 2028, `healthy_with_own_hashes` 2119, `a_fault_in_a_whole_state` 1103, `parents_that_come_late_among_lives` 4069 | A needless `earlier`, or one that depends on the way of asking, in logs with no opening restore |
| | `a_snapshot_that_is_spoiled_on_the_way` 1002, `a_fault_among_lives` 20 and 1036, `bad_restore` 1114 | A wrong snapshot from before capture, with no `from`, is named where it is loaded. The judge wants where it arose. |
| | `many_faults` 60014, `one_bug_many_times` 60056, `bad_restore` 60073 | Not the earliest; in the last, an innocent replica for a drift |
| | `a_fault_in_a_whole_state` 4091, `state_that_only_own_hashes_cover` 3023, `most_replicas_repeat_an_event` 4059 | A replica that may be healthy is named; in the last, a duplicate that all share |
| | `one_key_drifts_on_most_replicas` 402, `shared_faults_of_any_kind` 428, `one_fault` 1066 and 2017 | The judge rejects a `drift` with no replica at an opening restore. In the first, a replica had really drifted just there. |
| `TestMergedSnapshots` | `a_fault_in_a_whole_board` 1109 and 1216 | `healed`, though they end unequal, where a whole log's last record is a merge's restore with no `from` |
| | `bad_restore` 41066 | Whether a replica is named, by the way of asking |
| `TestFeatures` | `a_healthy_board` 40028, `three_faults_on_one_key` 40009 | A needless `expired`; not healed, though all end equal |

- Healthy Yjs rooms with many loads were refused as `expired` in about 1 query of 15, under a retention of 15 s. Generated rooms with many moves don't show it. By reading, `checkTied` refuses while a closed log that stopped before the others' retention has yet to expire itself.
- A `misapplied` event was three times named as a `drift` in about 22,000 of a tester's rooms. In the one that was read, only one log holds the event, and another opens after it with a restore that has no `from`.
- Late views and merged snapshots are judged less strictly than others.
- A replica that applies a child before its parent, and then resyncs or leaves before the parent comes, is named `skipped`. It may be undecidable.
- A hole at a live end gets no wait if its replica's clock is 10 s slow, or in a file that was made with `--until` within 10 s of it.
- A split stayed `healed: false` though all replicas in use end equal, where logs open with restores at different cuts (1 of 1,200).
- Past retention, `--exhaustive` and `--quick` differed from the swept answer on drifts in three of a tester's rooms. `--quick` twice named a real split where the full query agreed or refused.
- The sweeper doesn't list the difference that `checkListings` refuses.
- `--until` before a late log's first hole is refused as `earlier` in a healthy room.
- A loader with no `from` is outvoted by two replicas of another build, where only the builds differ.
- A replica that leaves after `--until` with no successor is out of use in the range, since a `members` line has no time. An idle range in which it differed then agrees.
- If the range before a bound names another split, one that only later records show is in neither half.
- A suggested `diff` can exit 2 or 3 with no key: `TestSuggestedCommandsDoWhatTheySay`, seeds 200032 and 201103.
- `--since` after a gap with no later check is wider than asked. A file from `export --since` refuses a named pair of which one had left, where its source agrees, and may list a replica that has moved as `behind`.
- If a bound is a rollback, the split may be named only by `--since` one position later.
- A named pair reported a split as lasting where the whole room says healed in 60 of about 1,460 queries, mostly with both sides moved. Twice it said healed after a bad restore, where the other named replica had left.
- With late parents, `--since` is refused as `earlier` in a few rooms where 9c810b3 named a split.
- With two hashes, `same` and `diverged` get no second search for a drift. A drifted hash is "nowhere" if its replica then moved with no `check`.
- A Yjs export agreed where its source refused as `earlier`. One with both bounds dropped its source's `lasting`.
- `show` lists only the first application of a `duplicate`. The suggested `diff` shows nothing for a drift of `own_hash` alone.

## Logs and nodes

- `cat` once said `chain` for a sound run at the edge of retention, just after a disk had filled. `describe` in `node/holding.go` reads a floor after its snapshot.
- `keptElsewhere` ignores a draining node that holds a late tail.
- A spool's head that a power cut keeps from just before its run is named passes for the first release's.
- `refile` passes over a file with no durable bytes, so after a failed write and a shortened retention they stay until the old period is due.
- After 16,384 recorders have come and gone while a node was down, it may bring back some that had left.
- A kill may pass for a cut with over 2,000 recorders, a slow `CatchUp`, or one of two nodes down.
- `tools/faultcheck/namespaces.sh` fails at its end on about 40 needless refusals of closed rooms, in two runs of two, and did not before [a kill needed most nodes' word](bugs/one-reset-connection-makes-a-silent-recorder-pass-for-killed.md). Probably one of the 37 recorders that it kills amid its faults [counts as cut off](bugs/recorder-that-ends-in-an-outage-refuses-every-closed-room.md).
- `moving` excuses any number of nodes that are behind and have failed, though its comment assumes one.
- A `drain` of the second node of four had not ended after 150 s, with a fault every 10 s. A fourth node beside three full ones freed no space in 35 s.

## Connectors

- With a shared Yjs client id, 7 of 40 rooms name a later clashing pair than the first. In the one that was read the first pair had been deleted, so only `own_hash` showed it.
- Loads of a Yjs document that no later load continues stay in use, and slow its queries.
- After an upgrade from 9c810b3, 400 rooms with 899 posts gave six more, all drifts. Two look like old ones at new positions.
- A later incident on the same event isn't posted if it has healed when first seen, and the earlier one has left the list.

## Checkers that excuse too much

- Once a room's start is out of view, the judge of real states accepts any refusal as `expired` or `earlier`, unless the room is sound or all its faults are plainly in view. [Some narrower allowances](real-states.md#which-allowances-are-still-needed) have no twin rooms either.
- With its default flags `tools/faultcheck` always has a recorder cut off, so it demands a closed room's verdict during faults only with `--cut-off 0`.
