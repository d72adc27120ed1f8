# One step of a clock convicts a late parent on a page

**Open.** Found by a model tester of the fixes on missing runs. A replica's clock steps 30 s before it checks and closes in a hole. The parent comes on a server that is cut off, and two hashes name a skip.

**Cause.** `holeLasted` subtracts two records' times.

**What was tried.** With `scope.ProvedAge` there the test passes. But then a hole in an idle log never ages: `TestAHoleInAnIdleLogLastsUntilItsResync` failed, and `TestWeek` refused more pages than it may. A fix needs the nodes' own times of a record and of the close.

**It flatters a figure.** The simulated hours of `bench week` are such steps. In the tester's single runs of 295 pages, 1 was refused before the guess at a kill was deleted, 4 after it, and 9 without those stamps.

**Test.** `TestAStepOfAClockProvesNoSkipOnAPage`, expected to fail.
