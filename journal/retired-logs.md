# Retired logs

## The problem

With pod names each deploy adds logs, and a room [cost far more on day 365](a-long-past.md), though 1,432 of its 1,464 logs had closed and expired. Profiles showed three causes. Each forest read every such log's floor, one after another. Every head and every `Follow` carried them all. And each head compared all logs' members pairwise.

## Options

- **Leave them out of heads,** and later delete them. Only this makes the cost flat. It wasn't built, since it changes answers: a restore whose `from` is absent gets a guessed source, dozens of rules go over all lives, and a report names each such log.
- **Send each floor with the head.** Not built: a cut grows with the origins, which may be pods too. With stored links no floor is needed at all.
- **Tell a reader of them once.** Built. It keeps them in its view, and sends the other logs' names and a digest. A node whose digest differs answers in full. No nodes have to agree, and nothing new is stored.

`bench aged --parts churn --deployed-rooms 3 --watch 30s --rest 2s`, seeds 1 to 3 alternately, on two cores that other work shared:

| | Day 365, before | Day 365, after | Day 8, one run |
| --- | --- | --- | --- |
| The sweeper's CPU for a visit, ms | 17.9, 19.5, 20.6 | 7.7, 7.9, 7.3 | 5.6 |
| All traffic for a visit, KB | 299, 278, 301 | 53, 53, 53 | 16 |
| A verdict, CPU-s | 0.33, 0.38, 0.58 | 0.15, 0.19, 0.26 | 0.08 |
| A verdict on a split, CPU-s | 0.40, 1.48, 1.10 | 0.22, 0.36, 0.44 | 0.12 |
| The sweeper's memory, MB | 673, 595, 601 | 600, 596, 596 | 197 |

In rough single timings, sparing the floors alone took a verdict from 2.0 to 0.65 s. The digests and the members then took a client's first to 0.48 s, and its later ones to 0.2 s.

## What failed

A poll waits for a room's last home only once an answer shows something expired. Short answers show nothing, so at first a home that came back with the records was passed over. Ordinary rooms don't take this path, and the old tests found it only when they were made to.

## What is left

[Ended logs](ended-logs.md) has later work and figures. The cost still grows with the deploys: a client's first head, the book's links and anchors, an unswept room's floors, the node's digest and repair's summary, the room's key in the index, and a report's note for each log. A sealed log never counts as retired, and no log or room is deleted.
