# Open leads

Seen once, or found by reading, and not yet shown or traced. What has been shown is in [bugs](bugs).

## Verdicts and ranges

Rooms that fail `go test ./internal/lab/truth -run 'TEST$/^SCENARIO$' -rooms 1 -first SEED`:

| Test | Scenario and seed | What differs |
| --- | --- | --- |
| `TestCampaign` | `a_shared_fault_and_another_on_its_key` 5211 | It agrees, though both replicas drifted on one key and the judge of real states holds one drift to be visible. |
| | `one_fault_ragged` 3009 and 5214 | A needless `expired`, where a replica stopped before another's retention begins |
| `TestLateCaptures` | `healthy_other_parents_under_one_id` 223, `a_fleet_that_deploys` 216, `a_merge_bug_on_a_board` 287, `a_cascade_that_stops_short` 81, `a_fault_among_lives` 549 | `agree` or `earlier`, by the way of asking |
| | `a_merge_bug_among_lives` 427, `bad_restore` 404 | `earlier` or `disjoint`, by the way of asking |
| | `one_fault` 36, `one_fault_ragged` 443 | A needless `earlier` |
| | `many_faults` 485 | Whether a wrong loader is named, by the way of asking |
| | `one_key_drifts_on_most_replicas` 402, `shared_faults_of_any_kind` 428 | The judge of real states rejects a `drift` with no replica at an opening restore. A replica had drifted just there. |

- The `diff` that `bisect --until` suggests for a `duplicate` can show no difference, probably if the repeat lies past the events that both replicas have (`ways_of_asking`, seed 81038).
- Healthy Yjs rooms with many loads were refused as `expired` in about 1 query of 15, under a retention of 15 s. Generated rooms with many moves don't show it. By reading, `checkTied` refuses while a closed log that stopped before the others' retention has yet to expire itself.
- `probedReplicas` decides which lasting split `--quick` names in a room of over five replicas, and no full answer.
- Late views and merged snapshots are judged less strictly than others.
- After a skip that changed nothing, or a merge that did, a lineage's `own_hash` is not compared again, since its cut is never the others'.

## Logs and nodes

- A refill lists all that it lacks before it copies, and a page of a peer's rooms is bounded in rooms, not in their runs.
- `refile` dates a file from a listing that may be stale. Just after a shorter retention, blocks that were synced meanwhile could expire early on that node.
- A spare file of the write-ahead log may keep an erased room, if the log rolls over during the second flush of a purge.
- A refill may adopt the floor of a peer that never had a late tail, and so not copy the records that another has postponed.
- `admin issue` deletes the new file when its change is decided but not announced, and the credential stays listed.

## Connectors

- The Node package's `Recorder.close()` waits without limit while the cluster is out of reach.
- Loads of a Yjs document that no later load continues stay in use, and slow its queries.
- A whole float of 10^21 or more reaches a reducer command as an integer.
