# Each poll of a small fleet looked back over its logs

**Found by.** A model tester that compared releases.

**How it showed.** With 8,000 records a second in 400 rooms, values of 0.2 to 5 KB and a sweeper, nodes took 1.3 times the CPU of 98968dba.

**Cause.** Under 1,000 rooms a sweeper polls each room every second or two. For a handful of new short records a node went back over up to 1,023 of each log, and applied their edits. Polls were 55% of its CPU.

**Fix.** The store keeps each polled run's last position, chain hash and values, and spells out only what follows. If that breaks the chain, it does as before.

**Test.** `TestAFollowersReadGoesOnFromTheLast`, which fails without the fix. `bench load --rate 8000 --senders 5 --rooms 400 --payloads json --warm-up 45s --duration 45s`, with the three programs side by side on four cores, on two seeds:

| | 98968dba | Before | After |
| --- | --- | --- | --- |
| The nodes' CPU-s for a million records | 63, 59 | 79, 75 | 48, 44 |
| Bytes a record a copy | 21.8, 20.5 | 23.0, 22.8 | 23.4, 22.3 |

**Cost.** Up to an eighth of the store's memory. **The disk is unchanged:** 17% more than 98968dba after 30 s and 7 to 9% after 90, until the period's merge. The tester saw a third. Likely that is each key's first whole value, which S2 compresses less than zstd did.
