# An emptied node answered a time seek

**Found by.** A model tester of suspected faults.

**How it showed.** A node came back empty between a reader's look and its seek. `cat --since TIME` left out 51
records, and exited 0.

**Cause.** The reader trusted a node that an earlier view had called complete, and took its "none" as true.

**Fix.** That of [the rotten block](rotten-block-moves-a-time-bound.md). It also covers a node that has handed the
room off, or expired part of it, since the view.

**Test.** `TestASeekCountsOnlyOnWhatANodeHasSearched`. It failed before the fix, and the tester's script now
passes.

**Cost and what is left.** A seek at the edge of retention may need a new view.
