# Live long rooms

[The index](an-index-of-long-logs.md) was measured on closed rooms. On live ones a plain `bisect` read 70 MB, and some questions still read most of the room. A build that printed the stack of every read showed why. Profiles hadn't: they only showed decoding.

The figures are from two live `bench room`s, of about 3 and 17 million events, on three local nodes. Each is the range of three runs, old and new in turn, on four cores of a machine with ten times as many tasks as cores. Trust the bytes. CPU time moved by half, and waits say nothing. The changes weren't timed one by one, so the second table gives what each took out of the reads.

| One query | 3M, before | after | 17M, before | after |
| --- | --- | --- | --- | --- |
| `bisect`, CPU-s | 1.1-1.6 | 0.4-0.8 | 0.9-1.4 | 0.4-1.1 |
| The same, MB | 43-65 | 16-17 | 70-84 | 30-33 |
| `behind`, MB | 65-67 | 21-22 | 213-219 | 36-40 |
| Two old hashes with no replicas, CPU-s | stopped at 20 s | 1.1-1.7 | stopped at 20 s | 1.5-2.5 |
| `diff`, CPU-s | 1.9-2.1 | 0.6-0.8 | 6.9-9.4 | 0.5-0.7 |

| What grew | Its reads | The change |
| --- | --- | --- |
| `diff` and `state` read from the first to the last origin's first event that a replica had skipped | 9.7 million records at 17M | It asks the checkpoints again after 8,192 records in vain: 0.3 million. |
| A `--since` position read on to where an older split healed | All that lay between, twice | The healing's own record is looked at first. |
| A hash with no replica was sought on the other logs from its place to their ends | The same | The index rules that out. A test of own hashes found this one, and the benchmark always names replicas. |
| The range before `--since` read the book again, found it newer than the query's head, and did without it | The room, in 3 of 61 questions | It takes a copy of the query's book. |
| A query of some seconds could find a prelude's lists merged away. Only a test has shown that. | A log | It takes the newest book's. |
| Every query proved the healing of all 50 splits | About 30 blocks, one after another | Those past a watershed can't be named: see `rank_watershed.go`. |
| A mark was sent by all three nodes | 82 MB for 25 | One of a known version is asked of one node, and of the next if that is slow. |
| `diff` read every key's last value, to find the drifts past the index | 48 MB | It looks up only the keys that the two logs' newest records leave unlike: 3.7 MB. |
| So did `behind` | The same | A few witness keys prove that the hash hasn't come back. |
| A hash that only a drift gives took a scan, and "nowhere" tried every sum of drifts everywhere | The room | The index keeps each key's last position, so a drift has a range. |

The first entry ruled witnesses out, since a drift past the index may be in any key. That was wrong: it can't make up for a change in another key. A first version bounded a page's reach by the index's runs, of up to 4 million records. Few keys go unused for so long, so `--around` fell back to all the values. It now goes by the logs' times.

## The sweeper

**It threw its work away.** After ten minutes on a loaded machine the book of the long room was gone, and the sweep had begun again. The sweeper follows one node, which may hold records that aren't acknowledged. A head from the other two then ends before the book's anchors, which passed for other logs. A test shows just that, though nothing logged the cause of the one that was seen. It now asks for a fresh head, and waits up to 20 s for an open log.

**Indexing was serial,** which by its rate would have taken most of an hour at 400 million. A segment is now read with no knowledge of those before, so many are read at once, and a visit stores only what outlasts its merges.

**`--with all` still crawls:** about 22,000 events in 18 s. The guess was backward searches for cold keys, and those were a twentieth of the reads at most. Most came from working out the first and last cuts of its 24 lives, and from the listing's premises, again on each visit. With values of up to 5 KB a few blocks probably fill the visit's cache. Keeping those cuts between visits should help, and isn't built.

## What is left

- **A live log with no check and no opening restore costs a query 8 bytes a key,** if it has had a drift in a key that it never wrote. That is 25 of the 30 MB above, and about 53 MB at 2.2 million keys on three logs. The query must know whether the last seconds' records find a value that nothing wrote. A filter errs the wrong way, and a thousand single reads cost as much as the lists. To leave those seconds out would end it, but an answer would then depend on the sweeper. [A prelude's keys](a-preludes-keys.md) has what did end it.
- **A bound inside a partition** passes over all of that partition: up to 284,000 replays, and some ran past 10 s on this machine. It grows with the partition, and not with the room. A third of a profile is matching what waits, and a quarter is judging the ends. To drop the steps of undamaged keys would still read every record, and wouldn't help pages or `agree`. Snapshots of each side alone aren't built.
- `--quick` and `--html` take about 1.9 and 1.1 CPU-s at 17M, mostly in probes, and up to 137,000 replays where one falls in a partition.
- "Nowhere", and `behind` with no replicas named, read every key's last value, at 20 bytes each.
- `export --since` holds and copies all the marks: its file had 442 MB at 17M.
- These take a scan: a hash that only a drift gives, in a log with checks or restores, or with two drifts that no record has shown yet. `behind`, "nowhere" and `diff` on a log with a gap or over 64 drifts, or one that loaded another's snapshot without its values. "Nowhere" where two logs open with one bare hash, and a full `diff` unless both logs go back to an empty state. The proofs that read a lineage, such as `hashIsVouchedFor` and `driftedAlone`, and the [full pass](short-cuts.md).

`cat` of 1,000 records, `show`, `state --key`, `rooms`, `replicas` and `splits` took about as long at both sizes: the last three 23 to 63 ms, and the others up to 0.3 s.
