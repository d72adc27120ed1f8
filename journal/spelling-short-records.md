# Spelling short records out

A short record leaves out the value before and gives the value after as an edit, so a node needn't expand, hash or encode values to acknowledge it. Somebody has to turn it back into a record, and check its chain. This entry is about who, when and at what cost.

Unless it says otherwise, a figure is from one run on four cores of a machine whose other 28 were overloaded. Compare figures within a table only.

## Who spells

| | Each reader, as in [the prototype](../experiments/readers-spell/README.md) | The node, in one place |
| --- | --- | --- |
| Code that must know | The client's reads, scans and follower, the outline, exports, expiry, tails, the merge | The store, and the sweeper's stream |
| Readers of 98968dba | Need a refusal | Get whole records |
| A copy by repair | Rests on what its receiver may lack | Can stand alone |
| What went wrong | Scans took six times the CPU, the outline never jumped, and a merge hashed marks as values | A verdict reads a room several times, and each time cost the nodes |

The node can, because it takes a short record only if it holds what that rests on. The stream is the exception. It passes every record, so a look back for each block would cost the nodes more than capture does. The sweeper keeps the values instead: once for all of a room's logs, and only since the last multiple of 1,024. It trusts none of them, since a wrong one breaks the chain and raises an alarm.

The prototype marked short values inside `history.Record`. Here a short content has a kind that no release reads, and a block of them yields only a `short.Batch`. Only `short.Speller` makes records of that, and it returns none whose chain it hasn't checked. So no reader can forget to.

## No block says what it rests on

A recorder that resends forgets, so one run can mix two encodings, with a peer's whole copy between them. A mark of "nothing before this is needed" is then true of one encoding only. A distance in each record would be right, but replicas' bodies would no longer be the same. So a look back goes by keys: it collects those that the wanted records find "as left", and walks back until each has a whole value. It applies only those keys' edits.

A record states its whole size as a power of two, in a byte that compresses to nothing. Drafts count that, so a block that spells out to gigabytes can't be made.

## The fresh block

Version 3 parses nothing: it is the draft's distinct bodies, their order and the times. I expected that to be far larger than the columns of version 2. On the day's small values it was smaller, 15 bytes a record against 21, since edits are.

| The bodies' codec | Small values: bytes a record | ns | JSON: bytes | ns |
| --- | --- | --- | --- | --- |
| None | 39.5 | | 80.4 | |
| Zstd, fastest | 11.9 | 355 | 22.5 | 559 |
| **S2** | **15.7** | **78** | **29.3** | **189** |
| S2, better | 15.0 | 221 | 26.4 | 396 |
| S2, then Huffman | 13.3 | 220 | 25.9 | 292 |

A block has about 6 KB of bodies, and zstd spends most of its time on tables. The block lasts only until its merge, so S2 won. With it `BenchmarkAStoreTakesTheDay` takes 0.81 µs a record on small values, where whole records took 2.3. Making blocks is 0.18 of that, against 0.54.

## Verdicts

An unswept `bisect` of `bench room --events 1000000`, before any merge, on three nodes:

| | Seconds | The nodes' CPU-s | Their CPU-s to take the room | MB a copy |
| --- | --- | --- | --- | --- |
| 98968dba | 4.3, 4.4 | 1.3 | 20 | 23 |
| Short blocks | 12.4, 12.6 | 18 | 9 | 72 |
| A reply ends after 16 MB of spelling | 12.5, 12.8 | 18 | | |
| And a cache of spelled blocks | 6.9, then 5.6 | 9.4, then 4.1 | | |
| A busy room's blocks are spelled as they are made, with no cache | 5.5, 4.8 | 1.2 | 20 | 22 |

I guessed that replies were too long, and that the reader threw most away. It wasn't that: the verdict goes over the room four or five times, and with whole blocks that had cost nothing. The bound stays, since it keeps a read's turn short.

All three are in. A draft is busy if it has 1,024 records and is sealed within half of the backlog's horizon. That clock runs with the node's load, so the rate needed rises from about 70 events a second to 500 at the peak, where such rooms cost 9% of the store's time. Their merge has that much less to do.

Five quiet rooms of JSON objects, each of 4,000 events on four replicas, were flushed into blocks several times a second. These are milliseconds a verdict, with the program's start, for each round of five:

| | 98968dba | Short |
| --- | --- | --- |
| Unswept, the first round | 171, 214 | 219, 199 |
| Unswept, later rounds | 108, 128, 131, 136 | 138, 151, 153, 168 |
| Swept | 68, 78, 93 | 70, 73, 77 |

**So an unswept verdict on a quiet room is about a fifth slower until its merge.** It reads the same bytes. The sweeper's comparison takes 0.87 µs a record of short blocks, against 0.33 of whole ones. A sixth of that is SHA-256, and the rest is flat.

## Expiry

A floor that isn't a recorder's checkpoint can cut what later records rest on. It may also be a peer's, which never had those.

| Option | Why not |
| --- | --- |
| Postpone, as the prototype did | Records outlive their retention, and a peer's floor must be refused. |
| Rewrite the later records, whole | It takes room, which a full disk lacks just when it must expire. |
| **The floor keeps the values that they left out** | |

Those values are part of retained records, so nothing outlives its time. Two holes showed only in reasoning about crashes, and each has a test that failed first. A replay refused records that were still in a draft when their floor was set, since they rested on expired ones. So a floor now waits for that draft's block. And the file of floors that a full disk writes lacked the values.

If the disk is full, the draft can't become a block, and the floor goes ahead. That [lost the draft](bugs/floor-on-a-full-disk-drops-a-draft.md), until a replay took records that rest on a floor too.

## Damage

What can't be spelled out becomes ordinary damage, between the two nearest chain hashes that the block states. Heads, repair and hand-off then need no new rule. A loss has the records after it read within a second. The block is taken back as one with a read error is, once it can be spelled.

I first took "lost" for final, and 3 of 420 new schedules of meetings, all with passing read errors, showed that it isn't. A replay dropped acknowledged runs, because what they rest on had become damaged since. It now takes them, and the store turns them into damage before it opens. One scrub gave up on a block that lay before the one it rests on, and now goes round until nothing mends. Such a block's file also passed for sound, so a merge could have deleted it. It now stays. And after a restart nothing tried a lost block again until the next scrub, as for whole records, but it had become likelier that all three copies wait so. A store now recalls its losses from the index.

The price stays: a record that loses every copy before its merge takes up to 1,023 others with it. That needs three faults, or a restore of all nodes.

## The merge

It spells out, and writes blocks of version 2. It used to hash every record again after decoding the new block. Now it checks the chains of its sources, and compares the new block's records with those.

| `BenchmarkAStoreMergesTheDay`, with each later merge | Small values: µs a record | JSON |
| --- | --- | --- |
| At first | 5.9 | 9.8 |
| Comparing in place of hashing, pooled memory, S2 | 4.5 | 5.9 |

The second row was measured while later merges skipped that check, which [was unsound](bugs/second-merge-joins-a-broken-chain.md). They now hash each record once more.

Of the 4.5, encoding is 18%, spelling 10%, looking back into the last merged block 16%, the comparison 15%, and the index 15%. It may now use three quarters of the cores, since the scheduler takes them away when packs wait.

| Bytes a record, by a room's events in the block | 128 | 512 | 2,048 |
| --- | --- | --- | --- |
| Small values: merged; fresh | 14.5; 18.4 | 6.7; 15.3 | 6.1; 14.7 |
| JSON | 26.9; 34.3 | 14.5; 20.2 | 12.6; 17.6 |
| The generator's | 18.3; 25.7 | 10.8; 21.8 | 9.5; 20.6 |

So a merged copy is under 15 bytes for a room with 500 events in a period. **For JSON the merge saves only a quarter of the bytes, and costs three times what taking the record did.** It earns that by reads that only copy. Not tried: merged blocks that stay short but stand alone, which would cost a third as much, and make every later read pay.
