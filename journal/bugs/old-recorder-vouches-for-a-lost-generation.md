# An old recorder vouched for a lost generation

**Found by** a model tester of the registry's fixes (X21).

**How it showed.** While one recorder of v0.6 ran, a failover that lost a new recorder's row gave `agree` over a split.

**Cause.** Only the new recorders' name for the generation had the timeline. The old one didn't see the promotion, and went on answering the nodes' reads.

**Fix.** [The database now forgets the generation](registry-on-files-that-are-put-back-keeps-its-generation.md) at a promotion. An old recorder's reads fail until a new one has called, and then show another generation.

**Test.** `TestARecorderOfTheLastReleaseNoticesAFailover`, which reads as v0.6 does, on a real standby. It failed without the fix. The tester's script wasn't at hand, and no program of v0.6 was run.

**Cost.** If only recorders of v0.6 run after a recovery, nobody begins the generation, and their loads wait for the nodes. Running `postgres.Schema` begins it.
