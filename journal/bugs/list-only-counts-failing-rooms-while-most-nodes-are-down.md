# While most nodes were down, the list only counted its failing rooms

**Found by.** The model that fixed [a wider bug](list-hides-that-nothing-new-can-be-saved.md).

**How it showed.** The list didn't name the rooms that can't be swept.

**Cause.** Such a sweeper files no notice, which could hide that of a room's true owner across a partition.

**Fix.** Its status names them, and the list uses that while no sweeper has most nodes. Nodes trim the names to the reader's prefix.

**Test.** `TestAListNamesItsFailingRoomsWhileMostNodesAreDown`

**Cost.** Each sweeper names 256 at most, and the rest are counted.
