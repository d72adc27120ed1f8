# Posting suspects

The gate turned some real splits into suspects, and those reached no webhook. Only a Prometheus rule paged for them, so a team with a webhook alone lost pages that cfadaba had sent.

| Option | Result |
| --- | --- |
| Post every suspect | Pages healthy rooms: a late log leaves the records of a skipped first event. |
| Post every room that is listed as differing | On paper: pages again when a posted culprit expires, and for a parent that came late on a silent server. |
| Post as a split, with a new flag | On paper: a receiver written for cfadaba ignores the flag, and blames the replica. |
| **Post where a key or stated hashes differ, as the kind `suspect`, with no replica or build at fault** | Each field that cfadaba documents keeps its type, and those left out could be absent before. A receiver that accepts only the seven kinds must learn one more. |

In the ledger a suspect has its culprit's identity. So a proof, a doubt, an upgrade or a rollback posts nothing again.

## On real processes

Three nodes, one of them killed, and two sweepers got 200 rooms: 50 healthy late logs, 50 proved skips, 50 skips in a late capture and 50 unequal opening snapshots. Each row was run once.

| Program | Posted | After a restart |
| --- | --- | --- |
| cfadaba | 150, all as culprits | None again, by the new program |
| New, `split` | The same 150, the last two sorts as suspects | None again |
| New, a template with cfadaba's fields | The same | Not run |
| New, `alertmanager`, to a stand-in | The same | Not run |

## What failed

One suspect stands for the next while a room goes on differing. Stored in the ledger, that lost a page: a room healed while no sweeper watched it, and its next suspect passed for the old one. A sweeper now merges only suspects that it has seen itself, so a takeover at the moment of such a change posts twice.
