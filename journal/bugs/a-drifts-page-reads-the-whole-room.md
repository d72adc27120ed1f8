# A page for a drift read the whole room, however well it was swept

**Found by** a model's study of the long day, which suspected it, and then by a matrix of faults and forms of question.

**How it showed.** In a swept room of 60,000 events, a page for a bad load read 190,000 to 1,300,000 records and took 1 to 4.6 s of CPU. So did any drift in a room with own hashes. A misapplied event took 14,000 records and 40 ms.

**Cause.** Five readers began at the room's first record:

1. The full pass, for any restore that differed from its source and for any split in own hashes, even one that only echoed a key's drift.
2. The pass, for the keys' values at a failed check.
3. The search for a page's hash, if only a drift gave it.
4. The proofs that a running hash is sound, and that a voter hasn't drifted.
5. The search for a bad load's key.

**Fix.** Each begins near the fault. See [bounding a page](../bounding-a-page.md).

**Test.** `TestAPageReadsNothingOfAQuietPast` in `internal/lab/pagecost`, which fails without the fix. `TestShortCutsGiveTheOraclesAnswer` there holds the answers to whole logs.

**Cost.** A hash that lies far back is first sought past drifts in the last 3,072 records. [Some rooms still take a long pass](some-odd-splits-take-a-full-pass.md).
