# Two additions in a row lost a room's marks

**Found by** a model tester of the change that brought it, which no release has.

**How it showed.** Nodes were added while others still filled, and a sweeper started. Of 32 rooms whose split had expired, 4 to 7 then got a narrowed `agree` for good, where they had been refused.

**Cause.** A mark is read from two of a room's homes, whether or not they have settled. That is safe only while a move changes one home at a time. With two new homes the sweeper found no marks, swept afresh, and replaced those that told of the split.

**Fix.** The change is undone: an addition waits for the last move again.

**Cost.** [Nodes can't be added in an overload](nodes-cannot-be-added-in-an-overload.md), as before.

**Test.** `TestAnAdditionWaitsUntilTheLastNewNodeHasSettled` in `internal/cluster/membership`.
