# Nodes can't be added in an overload (open)

**Found by** a model tester of overloads (O3).

**How it shows.** Past capacity `status` says to add nodes, but the second `admin add` waits for good.

**Cause,** by reading. A change of the map waits until every node has settled, which takes the same starved rounds as [a restart](node-that-restarts-in-an-overload-never-votes.md).

**Tried.** A higher class for those rounds, as there, with the same result.

Then an addition waited only until every node voted, with up to three filling at once. The script added three nodes in 47 s, and readers found every record. But it [lost rooms' marks](two-adds-in-a-row-lose-a-rooms-marks.md), and was undone. It can come back once a node settles only with its rooms' marks, and their readers ask on until a home has settled.

**Test.** The script `edge/nodes-cannot-be-added-in-an-overload`, which `TestExpectedFailures` in `internal/lab/known` runs.
