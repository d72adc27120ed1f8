# Merges, and links that may be a coincidence

## The problem

A restore with no `from` is linked to a place that held its state, or else to one that had its cut. A merge can fit such a place by chance. The [proofs of healing](proofs-of-healing.md) took the link for known, and three of the campaign's rooms got a wrong `healed` (110000858, 110000953, 110000987).

A scratch variant of the campaign, with rooms of 16 to 45 events, showed more of the kind: false drifts, an innocent replica, and a false `agree`.

## The choice

A restore **may be a merge** if it names no source, lies in mid-log, keeps its log's events and adds more.

| Rule | Where |
| --- | --- |
| A place with another own hash is no source. Nor is one with another state in its own log, or one whose drift it lacks. To allow no guess at all refused spoiled resyncs. Another restore with no `from` at the same cut is none either. | `lineage/link.go` |
| If it is linked, no proof of healing goes by descent across it. Nor does one cross a restart that doesn't fit its hash, or any worked-out link while some lineage is blind. | `healing_sources.go` |
| Past it, equal keys prove nothing: the whole states must end equal. | `seenEqualOn` |
| It puts no replica out of use for a proof of `true`, and convicts nobody of a drift across it. | `sideMayStay`, `mergeLiesWithin` |
| A log of whole states that ends in one with no hash gets no `agree`. | `checkHashlessMerges` |

A cascade that stops short has the same flaw as a skip: its damage may lie in keys that it doesn't list. `healing_unlisted.go` has both.

## What failed

| Tried | Outcome |
| --- | --- |
| Doubt every worked-out link | The case `order-healed-by-resync` gave null. The contract's cases resync, roll back and move with no `from`. |
| Null for an opening snapshot that differs from a guessed source | The case `snapshot-spoiled-on-the-way` and 8 tests demand `false`. |
| Doubt a newcomer's link unless it is a move | A plain joiner's skip became null. |
| Let constructed hashes decide where a key is unknown | With a repeat they depend on the checkpoints, so swept and unswept answers differed. |
| Doubt only a replica that is on a side of the split | Which lineages an incident names depends on how far the pass read. |

## Figures

The same 5,102 short views, from seed 60000000. The second row is from before the last cascade rule, and with the newcomer rule that was dropped.

| Null among listed splits | Whole | Past retention | Late, with restores | Merged |
| --- | --- | --- | --- | --- |
| Before | 28 of 1,287 | 13 of 705 | 18 of 545 | 135 of 882 |
| After | 32 of 1,285 | 13 of 705 | 24 of 543 | 143 of 870 |

Misses in short merged rooms went from 204 in 19,042 to 366 in 23,863, though the second run left out the healthy scenarios.

With all the rules for merges, 27,534 new short merged rooms of 37 scenarios had no wrong answer; the run then met its time limit. `bench week --seed 8801` with pod names gave 724 of 730 pages right, none wrong, and 6 refused for lost records. Its half with stable names didn't finish.

## A link that was stored too soon

A variant of `whole/all_migrate_one_snapshot` 130000906 named a drift at b:2 unswept, and at b:3 half swept. The sweeper had come by when the restore b:3 was its log's last record, and had stored its link as inferred. With one record more, a fresh reading takes it for a plain restart, but a stored link was only ever inferred again.

A life's records through its first event say how it began, so a link that is made before that event is made anew with each record (`lineage/reread.go`). It keeps its version if it comes out the same, so a move costs no sweeping. In 8,000 random rooms of 14 records, linked after every record, the stored links gave another forest than the records in 1,144 before, and in none after. Those rooms have no gaps, holes or whole states.

Sending each such query to the full pass would have mended only the answers, and not the listings. It wasn't tried.

## Not mended

One short room of `two_builds` is judged a false `misapplied`. After a rollback its bad build applies an event soundly that it got wrong before, so the reducer really doesn't reproduce that record. The generator seems to be at fault, and is unchanged.
