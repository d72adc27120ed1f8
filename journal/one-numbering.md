# A question has one numbering

A late run moves the records after it, and a node that lags moves a floor back. Four bugs came of using a position from before such a change: in [a book](bugs/marks-outlive-a-late-run-and-convict-a-healthy-replica.md), [a read](bugs/late-tail-in-the-middle-of-a-question-crashes-bisect.md), [a link](bugs/one-position-is-chain-at-an-expiring-seam.md) and [a remembered search](bugs/marks-recall-a-value-of-another-lineage.md). Each of these now carries what it was made under, and is dropped if that can't be tied to the present.

## Reads

| Option | Why not, or why |
| --- | --- |
| Check each record that should be a restore | Ten places read one, and it misses every other kind of record. |
| Fail a read if the log's epoch has changed | Every move changes the epoch, so no long question would end in a busy room. |
| Fail it only if records have moved | Sound, and what a folder does. But under late runs every two seconds a question uses up its eight tries. |
| Read by the head's own view | Chosen for a cluster. Stored runs never change, so the answer is that of the head's moment. |

The last one first broke a test, which wants the split that a late run brings in the middle of a question, and got the refusal from before it. So a refusal under an outdated head is tried once more.

## Drifts in healthy rooms

Two testers had seen a sweeper list a drift with no replica in a healthy room, under overload, with late runs and a retention of some 20 s. No records were kept. Their loads were run again on two cores of a busy machine:

| Load | Code | False listings |
| --- | --- | --- |
| 3 nodes, a move each second, servers cut off for up to 30 s | v0.6, one run | None |
| The same | With the fixes for books, reads and links, two runs | None |
| 5 nodes, 6,000 events a second, faults of nodes too | With all four, one run | None |

Since v0.6 didn't show it either, these runs prove nothing. By reading, a read under another numbering fits best: it leaves no trace once the room is opened again, and both listings had gone when they were next read. A remembered search gives just such a drift with no replica too, but was only shown in rooms with a fault.
