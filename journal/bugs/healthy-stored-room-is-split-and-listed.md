# A healthy room with a stored state was listed as split

**Found by** a model tester of the documented limits.

**How it showed.** Two replicas loaded one stored state and logged no restore. The first check of either was reported and listed as a drift.

**Cause.** A first hash that missed the running hash was a drift until a second log showed a stored state too.

**Fix.** For a log's first check, the default is now the refusal `earlier`, with the drift as its suspect. It is lifted by a peer that is proved to have begun empty or has a record of the key, or by two first hashes that no one start explains.

**Test.** `TestADriftAtAFirstCheckHasTheRecordsOfAStoredState`. It fails on eaa506e6. The tester's script passes.

**Cost and what is left.** A real drift before a log's first hash waits for a peer's. The rule was also tried on a first hash that a loader's restore gives. That hid real splits among loaders in the tests of deployments, and was taken back. So such a drift, and a skip, still have `late_start` as a second reading.
