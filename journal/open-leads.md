# Open leads

Seen once, or found by reading, and not yet shown or traced. What has been shown is in [bugs](bugs).

## Verdicts and ranges

Rooms that fail `go test ./internal/lab/truth -run 'TEST$/^SCENARIO$' -rooms 1 -first SEED`:

| Test | Scenario and seed | What differs |
| --- | --- | --- |
| `TestCampaign` | `bad_restore` 9024 | Under `--since`, one way refuses and another names a drift. |
| `TestLateCaptures` | `a_fault_among_restarts` 324 | It agrees over unequal ends. |

- Healthy Yjs rooms with many loads were refused as `expired` in about 1 query of 15, under a retention of 15 s.
- `--quick --since` once named a real drift where the full query said `earlier`.
- A state hash isn't found if no record ever shows its drift, or if it has two that different later records show.
- `state` takes 6 s in a room with 5,000 gaps, where 34e9928 took 0.04 s.
- `probedReplicas` decides which lasting split `--quick` names in a room of over five replicas, and no full answer.
- Late views and merged snapshots are judged less strictly than others.
- After a skip that changed nothing, or a merge that did, a lineage's `own_hash` is not compared again, since its cut is never the others'.

## Logs and nodes

- Aimed fault schedule 100803084 put an acknowledged record out of place once, after quick moves. Two of three nodes' clocks were wrong at once, which may explain it.
- `Recorder.Stop` leaves a closed log to which it added nothing as it found it, though its host may have missed events there.
- A recorder halves a call for its size, but not for a time-out.
- The sweeper's cheap path doesn't see a seam turn into `chain` until the log's layout changes.
- `Map.Revoked` is never pruned, a `Changed` reply has no bound, and a room's `members` lines are held whole in a node's memory.
- `record` on a copy of a live local folder once adopted the live writer's shared memory.

## Connectors

- The Node package's `Recorder.close()` waits without limit while the cluster is out of reach.
- Loads of a Yjs document that no later load continues stay in use, and slow its queries.
- A whole float of 10^21 or more reaches a reducer command as an integer.
