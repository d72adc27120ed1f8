# A list from before two joiners dropped both

**Found by** a model tester of the fixes, [one of which](rolling-deploy-refuses-every-later-split.md) caused it.

**How it showed.** The first replica lists only itself, and never lists again. A listed member splits on a server that no node hears. Once the peer that lists it closed, the room agreed.

**Cause.** `droppedSince` took any running log's list for the later one.

**Fix.** A later list must name a replica that the other lacks, and that has outlasted it.

**Test.** `TestAListFromBeforeTwoJoinersDropsNeither`, seen to fail without the fix, and the tester's script.

**Cost,** by reading. A room that only shrinks stays refused if a replica closed with a list that had been wrong for over 10 s.
