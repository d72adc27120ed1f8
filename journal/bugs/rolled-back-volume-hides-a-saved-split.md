# A rolled-back volume hid a saved split

**Found by** a model tester, on real processes.

**How it showed.** With the other holder down, `bisect` agreed over an acknowledged split.

**Cause.** Every local witness lay on the volume.

**Fix.** The machine's memory keeps the wear too. With none there, a node does without a peer only if another heard it stop.

**Test.** `TestARolledBackVolumeWaitsForTheOtherHolder`. It wasn't run without the fix. The tester's script no longer shows the bug.

**Cost, and what is left.** After a power cut of all nodes, one that stays down must be removed as lost. A reboot still hides whole lives that no running peer heard. The fault simulation keeps that memory through power cuts, so it doesn't cover this cost.
