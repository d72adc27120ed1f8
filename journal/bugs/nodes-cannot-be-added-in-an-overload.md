# Nodes can't be added in an overload (open)

**Found by** a model tester of overloads (O3).

**How it shows.** Past capacity `status` says to add nodes, but the second `admin add` waits for good.

**Cause,** by reading. A change of the map waits until every node has settled, which takes the same starved rounds as [a restart](node-that-restarts-in-an-overload-never-votes.md).

**Tried.** As there, with the same result.

**Test.** The script `edge/nodes-cannot-be-added-in-an-overload`, which `TestExpectedFailures` in `internal/lab/known` runs.
