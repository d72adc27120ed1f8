# An idle first event refused a diff

**Found by** a model tester of this round's fixes, one of which caused it.

**How it showed.** Two logs of whole states began with one event, which changed nothing. `diff` of a proved split exited 3, and said that capture had begun in a running room.

**Cause.** Any idle first record was taken for a redelivery, which may hide a late start.

**Fix.** It isn't if the peer's log opens with the same state. Whatever events that holds, both have them.

**Test.** `TestWholeStatesThatOpenAlikeDifferThoughTheirFirstEventIsIdle`, seen to fail without the fix. The tester's script passes.

**Left.** The doubt stays if the peer's state comes from a restore. That was read, not run.
