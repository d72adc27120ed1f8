# A running `serve` forgot the new map at each question

**Found by.** A model tester of access and of `serve`.

**How it showed.** Once the first nodes were gone, the list worked and every question was refused.

**Cause.** Each question loaded the cluster file again.

**Fix.** Each question's client adopts the map of the list's.

**Test.** `TestServeAnswersOnceTheNodesOfItsFileAreGone`. It failed without the fix, and the script now passes.

**Cost.** None.
