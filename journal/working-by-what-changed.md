# Working by what changed

## The problem

A restart, a new credential and a sweeper's start each [went over all rooms](a-long-past.md), and so did every node with every peer each ten minutes. The feed of changed rooms lay in memory only, and no sweeper knew how far the last had got.

## Four changes

`bench aged --parts width --closed-rooms 50000 --nodes 3`. Each column adds one change. These are single runs on a busy machine, so compare the counts.

| | Before | Stored feed | Cursors outlast maps | Patrol | Sweepers' places |
| --- | --- | --- | --- | --- | --- |
| All restart: room reads until ready | 745,000 | **61,000** | 15,000 | 51,000 | 17,000 |
| The same until at rest | 1,196,000 | 883,000 | 894,000 | **389,000** | 385,000 |
| A new credential: room reads | 900,000 | 900,000 | **0** | 0 | 0 |
| A first sweeper: visits until a new split is listed | 50,036 | 50,033 | 50,017 | 50,033 | **706** |
| Its memory, MB | 1,411 | 1,427 | 1,573 | 1,434 | **697** |
| The next sweeper: all visits | 61,023 | 60,983 | 62,513 | 62,854 | **396** |

With all four, at a million rooms: one node was ready in 1.1 s and all in 1.6 s, and a credential took 0.15 CPU-s. A first sweeper listed a new split in 1.1 s, and swept all rooms in 310 s and 1.1 GB. The next took 1.2 s, 207 visits and 68 MB. The stored feed's cost under peak capture was not measured.

## Five million rooms

`bench aged --parts width --closed-rooms N --nodes 3`, one run each, with all processes on two cores that other work shared.

| | 50,000 | 5,000,000 | Target |
| --- | --- | --- | --- |
| From a kill to ready: one node; a second; all | 0.5; 1.4; 1.5 s | 0.3; 0.5; 1.4 s | 5 s |
| A first sweeper lists a new split | 1.7 s, 103 MB | 1.2 s, 89 MB | 10 s, 2 GB |
| The next sweeper | 1.1 s, 73 MB | Not run: the first sweep was stopped | The same |
| 20 idle seconds; a new credential: room reads | 0; 0 | 0; 0 | None by the rooms |
| After all restart, until at rest | 10 CPU-s | **622 CPU-s** | |
| A first start, which compares all rooms | 16 CPU-s | **1,973 CPU-s** | |

## Choices

- **The feed is never flushed for its own sake.** The index lists the lives whose cursors hold, so a lost write only voids cursors. A disk that is found to be old voids them all.
- **Each node keeps the sweepers' places in its own feed.** A mark would hold other nodes' cursors, and wouldn't roll back with their disks. Offering troubled rooms to the feed again, in place of listing them, would have peers compare them each time. Neither was built.
- **The feed keeps a day.** A room that wakes each minute adds an entry each time.

## What a second reading found

| Missed for good | Why | Rule |
| --- | --- | --- |
| A closed room's split, on an overloaded sweeper | It took in no arrears while its quiet lane was behind | It takes in the next few once the lane has reached the last |
| The last rooms' marks and floors, on a node that restarts daily | The patrol began again at each start, since its place is a room's name | The place is stored, and an erasure takes it out |

## Rooms that are asked about

Under a new version of the marks every room has a backlog. A question's read of a mark says that it is one, nodes pass those rooms on with their feeds, and they get every other turn among the backlogs. Among 3,000 simulated backlogs, two such rooms were swept whole in 20 s, against a fortieth without it. It wasn't timed on real processes.

## What still goes by the number of rooms

- After its start a node reads all its rooms twice, for damage and for silent logs: 38 s and 106 CPU-s for three nodes of a million. It is ready meanwhile, but lists no silent logs.
- A reader that is a day or some 700,000 changed rooms behind lists all rooms. A node that has been away so long isn't ready until it has.
- The scrub, and the search for lapsed marks eight times in a retention.
