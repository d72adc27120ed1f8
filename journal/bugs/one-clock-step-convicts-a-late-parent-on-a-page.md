# One step of a clock convicts a late parent on a page

**Found by** a model tester of the fixes on missing runs.

**How it showed.** A replica's clock steps 30 s before it checks and closes in a hole. The parent comes on a server that is cut off, and two hashes named a skip.

**Cause.** `holeLasted` subtracted two records' times.

**Fix.** A head now says when each run began and ended by the nodes' clocks, from what its claim already held. Whatever the writer's clock gained on those is taken off a hole's age. Where that is unknown, as in an export, the hole needs six records.

**Test.** `TestAStepOfAClockProvesNoSkipOnAPage`, which failed without the fix, and the tester's script.

**Cost.** The simulated hours of `bench week` are such steps, so it now has [more refusals](../missing-runs.md#with-every-pause). Its gate had demanded the very answer that this test forbids. It now counts apart a refusal whose suspect is a real skip that its replica held for under six of those hours.
