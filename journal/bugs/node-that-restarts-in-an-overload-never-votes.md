# A node that restarts in an overload doesn't vote for minutes (open)

**Found by** a model tester of overloads (O2).

**How it shows.** On nodes that are short of CPU, one that restarts on its own disk wasn't ready after 90 s. A second node's loss then got 10 of 12 closed rooms refused.

**Cause,** by reading. It waits for its peers' rounds of repair, which get 4% of a busy node and grow with the overload's age.

**Tried.** A class above any load for rounds that are waited for, in `experiments/pressing-rounds`. The script still showed.

**Test.** The script `edge/node-that-restarts-in-an-overload-never-votes`, which `TestExpectedFailures` in `internal/lab/known` runs.
