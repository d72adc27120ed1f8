# A tester of the stream

A model tester that had written none of the code used real three-node clusters for 40 minutes, with its own model of each room. All ran on four cores, often several clusters at once, so the times say little. Its scripts are kept outside this repository.

## What it found

| Find | How often | Since |
| --- | --- | --- |
| With a sound registry, [`agree` over a server that no node had heard](bugs/new-servers-row-is-read-too-late.md) | 6 answers, in one of 25 rounds | Fixed. None in 38 more rounds, with more new servers. |
| [A page for rooms that differed only as expected](bugs/event-in-flight-pages-beside-an-expected-split.md) | 4 of about 750 | Fixed. None in as many again. |
| A plain `misapplied` listed after 128 s, though the stream had raised its alarm within 4 | 1 of 614 | **Not traced.** An alarm whose visit finds only a replica behind now gets a second look. That fits the log, and it hasn't recurred in 1,302 faults. |

## Hiding a split from the stream

Each run had 1,500 healthy rooms of two or three replicas, which load, unload, move and resync, with delivery up to 4 s late. About five faults a second were planted, each in a room of its own and at a random moment, so blocks' edges were met by chance.

A fault is one of 12: a wrong outcome of a peer's or its own event, a lost write, four drifts, a skip, a duplicate, another payload, and two spoilt snapshots. Its key is hot, old or written once. It comes right after nothing, a move, a load, a resync or a check, and right before nothing, an overwrite, a move, a close, a reload, a resync, a departure or idleness.

| Beside it | Commit | Faults | Listed and posted | Delay, p99 and longest, s |
| --- | --- | --- | --- | --- |
| The sweeper and nodes killed, and a node paused | 0e839736 | 614 | 613, and the late one | 30; 128 |
| Half the rooms under `expect`, at another path of the same keys | 0e839736 | 393 | All | 21; 23 |
| The sweeper killed seven times in 100 s, on overloaded cores | 0e839736 | 705 | All | 52; 99 |
| `expect`, and kills of both | b14916e9 | 633 | All | 27; 32 |
| Kills of both, a pause and an empty disk | a3b5b6c3 | 669 | All | 24; 27 |

For all 1,007 faults of the first two runs, `bisect` named what `--exhaustive` did. Outside the rooms under `expect`, that was also the model's event and replica, wherever both name one. The later runs asked only about the 34 that took over 45 s. Apart from the four above, no healthy room was posted.

## A false agreement

Servers on the Go recorder load a closed room, take over a move, join, or stay. One drifts or misapplies, and is at once frozen, killed, cut off or left alone. It may have just started. A node may be killed, paused or restarted, and the database paused or restarted. `bisect` is asked at once and up to 3 s later, bare or with `--live`.

| Servers | Registry | Commit | Questions | `split` | Refused | `agree` within a stated limit | Other `agree` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | None | 0e839736 | 286 | 68 | 182 | 36 | 0 |
| 5 | PostgreSQL | 0e839736 | 238 | 41 | 175 | 16 | 6 |
| 5 | PostgreSQL | b14916e9 | 204 | 50 | 144 | 10 | 0 |
| 36 | PostgreSQL | b14916e9 | 138 | 18 | 114 | 6 | 0 |

The limits are those of [the registry](../docs/registry.md#what-changes): a server that no node has heard, with no registry or one that is down, and an unlisted joiner of a live room on a silent server. No `split` named a wrong event or replica, and all 433 rooms were `split` once the faults had ended.

## Losing a record

| Load | Faults | Read back |
| --- | --- | --- |
| 127,649 records with JSON values of up to about 100 KB, in two runs with a retention of 100 s | 29: kills of one, two or all nodes, pauses, and five empty disks | Every retained, acknowledged record had its content, with each node down in turn and from exports. |
| `tools/faultcheck`, `power`, 15,000 records a second in 1,200 rooms | Its schedule | 4,000,331 as sent, and no broken promise in 1,991 verdicts |
| `expiry`, 4,000 JSON records a second in 1,100 rooms | Its schedule | 972,605 as sent, and no broken promise in 818 verdicts |

A first try of `power` kept the default 60,000 rooms and 400 senders. Its generator fell minutes behind on those cores, so it was stopped unjudged.

## Not tried

Whole states, several sweepers, more than three nodes, rooms with long histories, and the stream beside expiry with these faults.
