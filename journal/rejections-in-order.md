# Rejections in their true order

A Node replica that rejects an event may try it again, so the package holds the rejection until it knows. It used to hold it past other events on the same keys, and then wrote a late record with the values that had been read. Every reader had to allow for that record, and bugs kept coming of it: [two held rejections made a false `order`](bugs/held-rejections-make-a-false-order-split.md), [a right one made `order` read as `disputed`](bugs/late-rejection-blames-the-reducer.md), [older debuggers crashed](bugs/late-rejection-crashes-the-released-debugger.md), and a rejection at a snapshot or before a reload split or refused a healthy room.

| Way | Outcome |
| --- | --- |
| Leave late records out of the order | Tried earlier. It lost right answers. |
| Have the judge and the checker move the record to its true place | Not built: a second order in the two parts that must stay simple. |
| Record each rejection at once | Every retry would be a gap, also of an event that only came before its parent. |
| Record it before the next record of one of its keys | Chosen. Each key's records are in their true order, so no reader needs to know. |

What the package can't tell is whether the host will retry once the key has changed. So the host says it, by throwing `Deferred`, and that attempt is [never recorded](bugs/deferred-event-that-all-give-up-is-called-a-skip.md). One that came ahead of its parents is dropped without being asked. A host that retries after a plain `Rejected` gets a gap and an error that names `Deferred`: a refusal, where the old way risked a wrong answer.

The writing side of late records is gone. The reading side stays for stored ones, in `serveReducer`, `replay` and the judge, with a test that feeds it such lines.
