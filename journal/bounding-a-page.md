# Bounding a page

A page in a swept room should read only what came after the last mark, and what lies around its culprit. A matrix of faults, histories and forms of question showed where it read more. Its rooms have three replicas and are in memory, and it counted the records that a question read. `internal/lab/pagecost` keeps a small one as a test.

| Fault, in a room of 60,000 events | Two hashes | `--live` | Bare |
| --- | --- | --- | --- |
| A wrong outcome | 14,000 | 13,000 | 38,000 |
| A drift | 130,000 | 189,000 | 209,000 |
| A bad load | 259,000 | 377,000 | 398,000 |
| A bad load with no `from`, which only hashes show | 379,000 | 947,000 | 569,000 |

A bad load now costs what a wrong outcome does: 15,000, 15,000 and 41,000 at 40,000 events. The last row fell to 86,000, 275,000 and 230,000, and [still grows](bugs/some-odd-splits-take-a-full-pass.md).

## What read the past

| Reader | Now |
| --- | --- |
| Any drift at a restore, and any that own hashes showed, made a range [odd](short-cuts.md), so it was examined afresh. | A drift in a named key at a restore with a `from` is local. So are own hashes that only echo such a drift. |
| A pass that resumed from a mark built each lineage's whole state to learn a key's last value. | `lineage.Values` reads back from the place, for the keys that are asked for. |
| No index holds a drifted replica's hash, so its search read the room: 234,000 records at 200,000 events. | It is sought near the drift first: 19,000. |
| A range that was still odd got a pass from its start. | What makes it odd mostly has a date: the last sound check, or the snapshot's cut. The range before that is plain, so the pass begins at a mark there. If its findings reach further back, the full pass follows. |
| A running hash, and a voter, were proved sound from the lineage's root. | From the last restore or check. |
| Each restore's hash was compared with its source's in each question. | The sweeper stores that in the link. |
| The hash search, the pass and the write-up each fetched the same blocks. | They share one question's reads. |
| `--since` judged the whole range before it, to learn whether that agreed. | A split that lies wholly before it settles that. Otherwise the first split ends the search, and none is written up. |

## How the answers were held

The narrower rule for odd ranges applied over 6,000 times in 12,234 generated rooms, swept at every pace, and no answer differed from the oracle's. They did show [an older panic](bugs/haste-from-before-an-opening-restore-panics.md). `TestShortCutsGiveTheOraclesAnswer` makes rooms with drifts, loads and resyncs, and 2,000 of them showed [one wrong list of sources](bugs/marks-add-a-drift-to-a-pages-sources.md).

## What is left

In a small day on three shared cores, a page in an old room still fetched about 90,000 records in 8 reads. Each place that it looks at costs one to three blocks of about 10,000 records, and decoding those is most of its time. The cost of a record past the last mark, and the culprit's replays, are as they were.
