# One skip and many moves took time by their cube

**Found by** a model tester of answers.

**How it showed.** A room of 1,803 events, with one skip and 600 moves, took 162 s.

**Cause.** For each pair that saw the skip, every life of every lineage was followed to its end. Whether a lineage was mended was also sought anew for each sighting.

**Fix.** Both answers are kept.

**Test.** `TestMovesAfterASkipDoNotTakeTimeByTheirCube`. It fails without the change. The tester's script passes.

**Cost and what is left.** The work can still grow by the square of the moves.
