# Open leads

Seen once, or found by reading, and not yet shown or traced. What has been shown is in [bugs](bugs).

## Verdicts and ranges

Rooms that fail `go test ./internal/lab/truth -run 'TEST$/^SCENARIO$' -rooms 1 -first SEED`:

| Test | Scenario and seed | What differs |
| --- | --- | --- |
| `TestCampaign` | `a_shared_fault_and_another_on_its_key` 5211, `one_key_drifts_on_most_replicas` 780182 | It agrees, though both replicas drifted on one key and the judge of real states holds one drift to be visible. |
| | `a_bug_that_comes_back_after_restores` 780229 | Past retention a `content` split is called healed, though never equal again. A later one on its key is `lasting`. |
| | `one_fault_ragged` 3009 and 5214, `a_fault_among_lives_in_a_small_room` 750099, `very_hot_key_ragged` 750190, `a_fault_with_own_hashes` 780166 | A needless `expired`, where a replica stopped before another's retention begins |
| `TestLateCaptures` | `healthy_other_parents_under_one_id` 223, `a_fleet_that_deploys` 216, `a_merge_bug_on_a_board` 287, `a_cascade_that_stops_short` 81, `a_fault_among_lives` 549 | `agree` or `earlier`, by the way of asking |
| | `a_merge_bug_among_lives` 427, `bad_restore` 404 | `earlier` or `disjoint`, by the way of asking |
| | `one_fault` 36, `one_fault_ragged` 443 | A needless `earlier` |
| | `many_faults` 485 | Whether a wrong loader is named, by the way of asking |
| | `one_key_drifts_on_most_replicas` 402, `shared_faults_of_any_kind` 428 | The judge of real states rejects a `drift` with no replica at an opening restore. A replica had drifted just there. |

- The `diff` that `bisect --until` suggests for a `duplicate` can show no difference, probably if the repeat lies past the events that both replicas have (`ways_of_asking`, seed 81038).
- Healthy Yjs rooms with many loads were refused as `expired` in about 1 query of 15, under a retention of 15 s. Generated rooms with many moves don't show it. By reading, `checkTied` refuses while a closed log that stopped before the others' retention has yet to expire itself.
- `probedReplicas` decides which lasting split `--quick` names in a room of over five replicas, and no full answer.
- In about 22,000 of a tester's random rooms, at least four of whole states were refused as `reducer` under the right one. Three had a difference that replay couldn't reach, and one had two faults and a third replica.
- In those rooms a `misapplied` event was three times named as a `drift`. In the one that was read, only one log holds the event, and another opens after it with a restore that has no `from`. And a skip was once refused as `earlier`, where such a restore on a new replica was the first to claim the event.
- Late views and merged snapshots are judged less strictly than others.
- After a skip that changed nothing, or a merge that did, a lineage's `own_hash` is not compared again, since its cut is never the others'.
- A replica that applies a child before its parent, and resyncs before the parent comes, is named `skipped` (10 of 631 healthy rooms). It may be undecidable.
- Many `content` splits and then a resync take time by their square: 22 s for 20,000, probably in `carriedOn`.
- A split stayed `healed: false` though all replicas in use end equal, where logs open with restores at different cuts (1 of 1,200).
- Two `agree`s on unequal ends under running expiry weren't traced. After expiry, marks and `--exhaustive` differed twice.
- A gap in which the clock stepped back is taken as outside `--until TIME`, though the next record shows the step.
- In a healthy room whose capture began with no restores, with one replica behind, `--hash` and `--until` refused as `earlier`, and a true hash was "nowhere".
- A file from `export --since` lists a replica that has moved as `behind` if its heir isn't named, and the source doesn't.
- With two hashes, `same` and `diverged` get no second search for a drift, and a lagging hash at the end of a sealed log or an excerpt is still `behind`.
- `replay` gives wrong hashes if a late log's first event has no parents, and `state` says that a key changed outside the reducer in a healthy room that began with a state and no restore.
- A Yjs export agreed where its source refused as `earlier`.
- A page of `own_hash`es at different cuts says `behind` over a drift that only a later record shows.
- `show` says "not applied" for an event whose record has expired, and that a rollback then dropped.

## Logs and nodes

- A power cut that keeps a spool's entries but an older head seems to send automatic numbers as positions. It gave conflicts, and no wrong answer.
- A run that no node has heard, and that a power cut wipes from the spool, leaves its log closed with no gap.
- After a live conflict has dropped lines, a later input that repeats only the earlier ones and ends makes the room agree.
- Two containers with one host name and one spool path, but different disks, pass for one folder on the roll.
- A spool file whose headers never reached the disk is called "not a spool", and stays for good.
- A refill lists all that it lacks before it copies, and a page of a peer's rooms is bounded in rooms, not in their runs.
- A refill may adopt the floor of a peer that never had a late tail, and so not copy the records that another has postponed.
- `admin issue` deletes the new file when its change is decided but not announced, and the credential stays listed.

## Connectors

- With a shared Yjs client id, 7 of 40 rooms name a later clashing pair than the first. In the one that was read the first pair had been deleted, so only `own_hash` showed it.
- Loads of a Yjs document that no later load continues stay in use, and slow its queries.

## Checkers that excuse too much

- In the judge of real states, `restoresFromLost`, the hashless restore in `leavesOpen`, `linked` and all of `merged.go` have no twin rooms.
- `tools/faultcheck` lets a closed room be refused while any recorder is cut off, since the nodes can't know that it hasn't opened that room. It used to count that as a needless refusal.
