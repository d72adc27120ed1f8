# After a folder was full for a moment, a Node server saved nothing

**Found by** a model tester of hosts. Nothing was saved for 30 s, and `onError` wasn't called.

**Cause.** A failed folder got the grace of a signal, which the package sets to ten minutes.

**Fix.** It ends `record` at once, and the package starts another.

**Test.** `TestAFailedFolderGetsNoGrace`. The find's script passes.

**Cost.** Each open log gets a gap.
