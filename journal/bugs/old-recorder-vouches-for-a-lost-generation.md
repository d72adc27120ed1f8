# An old recorder vouches for a lost generation (open)

**Found by** a model tester of the registry's fixes (X21).

**How it shows.** While one recorder of v0.6 runs, a failover that loses a new recorder's row gives `agree` over a split.

**Cause,** by reading. On the first timeline both releases name the registry alike. The old recorder doesn't see the promotion, and goes on answering the nodes' reads.

**Tried.** Nothing was built. The roll could note that a newer recorder has promised to a registry, and then take only newer ones' reads. Until then the manual keeps its step for such fleets.

**Test.** The script `changed-rolls/old-recorder-vouches-for-a-lost-generation`, which `TestExpectedFailures` in `internal/lab/known` runs.
