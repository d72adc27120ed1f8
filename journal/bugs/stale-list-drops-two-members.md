# A list from before two joiners dropped both

**Found by** a model tester of the fixes, [one of which](rolling-deploy-refuses-every-later-split.md) caused it.

**How it showed.** The first replica lists only itself, and never lists again. A listed member splits on a server that no node hears. Once the peer that lists it closed, the room agreed.

**Cause.** `droppedSince` took any running log's list for the later one.

**Fix.** A list counts as later only if it has replaced another, its run opened after the other log's end, or it names a newer replica.

**Test.** `TestAListFromBeforeTwoJoinersDropsNeither`, seen to fail without the fix, and the tester's script.

**Later.** [The rule was narrowed](second-stale-list-drops-two-members.md).
