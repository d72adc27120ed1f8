# What a report says when it can't be sure

**The problem.** In three cases the records fix the event and not what happened at it. The text had a caveat, but the headline, the JSON, `splits` and the alerts each gave one reading as fact.

| Records | Readings |
| --- | --- |
| A cascade's record leaves out a key | `misapplied`, `drift` |
| More replicas are against the reducer than with it | `misapplied`, `reducer` |
| A page's state lacks a parent, and later records are missing | `skipped`, `late_parent` |

| Option | Result |
| --- | --- |
| Refuse | For cascades alone that refused 249 of the week's 767 pages, and only 1 generated room. |
| Name no replica for a minority | Not tried: a room with two builds and a majority must name one. |
| Work the readings out where the text is written, as before | The sweeper's list keeps no values, so `splits` and alerts couldn't. |
| **A list on the culprit, set by the checker** | Chosen. Every form words the same list, and a case keeps it. It refuses nothing. |

The readings are not part of a group's digest. One bad deploy is a minority in some rooms and a majority in others, and would page twice.

## How far an answer reaches

**Last checks.** Only a check shows a drift on an idle key, so `agree` says where each replica had its last. Reading back to it would read the whole log of a replica that never checks. The pass's lanes already keep that position, and the marks store them, so it is free. Only for a lane that the pass has let go, or a log of whole states, are the last 256 records searched; the report then claims only the positions that it searched.

**The beginning.** After expiry the report gives the position by which each lineage has every event that any has lost. That is one search of checkpoints for each, and is left out when `--since` begins later.

**Suspects.** A suspect was told in a culprit's words under another title, with "the damage is still there". Its headline starts with "perhaps", its columns take no side, and it says nothing of healing.

## A refused room that no list had

Two logs that began late stated different hashes at the same events. `bisect` refused, and `splits` had nothing. Only the end of a pass compares such hashes, and the sweeper ends a copy of its pass only on news. So a late log's first check counts as news. `TestARefusedRoomIsListedIfItsReplicasDiffer` failed without that. In `TestLateCaptures -rooms 8 -first 880000` it added no false listing: 2 before, and 2 after.

Two guesses were wrong. Comparing the last records of logs that end in their first check mended only those, and not logs that go on. And a sealed log with a young hole should not be listed: its replica has left, and the parent may have been in flight.
