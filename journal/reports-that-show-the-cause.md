# Reports that show the cause

An adopter's trial found the right event in under a second, and then learnt little from the report. Differences were byte windows with no path, whole states were two hashes, and nothing recorded a locale or a runtime. The cost of the query took more room than the cause.

## Where tags are kept

| Option | For | Against |
| --- | --- | --- |
| A record in the log | It expires and is exported with the rest | It takes a position, and changes the chain. Older readers would meet a kind that they can't read. |
| A field of the run's claim | Plain | A claim is an array, so the readers of 98968dba would fail on it unless every node rewrote its replies for them. |
| The roll, once for each recorder | Nothing more for each opening | A local folder has no roll, the roll forgets recorders, and one `record` may serve runs with different tags. |
| **Empty jumps in the claim** | Older readers pass over them, as over relistings. Repair, erasure and folders need no change. | 30 bytes for each 16 of tags |

The five usual names take one byte each. So the usual tags take about 40 bytes, or 3 jumps, which is 90 bytes more. With a host name of two letters they take 2, and a claim with three members grows from 114 bytes to 174. At 800 openings a second and three copies, 90 bytes are 0.2 MB/s over the whole cluster, before the index compresses them.

They travel with the opening: in the `Enter` rider's claim, or once for a whole `OpenRequest`. A declaration of their own would have put a round trip before each run's first record.

**A wrong guess:** that 90 bytes an opening could harm nothing. With nodes that send 10 KB/s, 1,000 openings never finished (`TestOpeningsThatTimeOutTogetherAreMadeApart`), since calls shrank only to 64 logs, and eight such calls now outlasted the nodes' patience. The least call now shrinks with the tags' size.

The Node package hands its tags to `record` in the environment. As a line, they would be a bad line to an older `record`, and so a gap.

The spool doesn't keep tags, which would add their size to each log's label. A run that no node had heard of when its recorder died has none.

## Differences

`jsondiff.Changes` goes index by index, and groups and one proof rest on that, so it stays. For people, `Differences` also lines a list's items up: equal items are matched in order, the longest rising run of those has stayed, and the others have moved. It takes whichever reading has fewer edits, since lining up reads two wrong items among many equal ones as removals and insertions.

## Who holds what

Another replica joins a side only if its records give the same cut and the same state hash, or own hash, beside the split. Comparing only the drifted keys would place more replicas where events are concurrent, but a drift often has no keys.

## Not done

Yjs documents are still shown as hashes, since their states are opaque to the debugger. That takes a way for a reducer to describe a value.
