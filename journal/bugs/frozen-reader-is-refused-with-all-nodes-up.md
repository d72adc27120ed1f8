# A reader that had been stopped was refused with all nodes up

**Found by.** A model tester with load and faults.

**How it showed.** After Ctrl-Z for over 5 s, `bisect` said that too few nodes can be reached.

**Cause.** Its deadlines passed while it stood still, and failed every node at once.

**Fix.** A poll notices that its own process stood still for 3 s, and then begins again, once. A model tester of the operator's tools then showed the same of `rooms`, `splits`, `status` and `verify`, so each call to all nodes does so too.

**Test.** `TestAReaderThatWasStoppedDuringACallAsksAgain`. It failed without the fix, and the script now passes.

**Cost.** A timer for each poll.
