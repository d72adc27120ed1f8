# A run that loses both its heads in the spool leaves no gap before the next

Status: open

**Found by** a model tester of the fixes to the nodes.

**How it showed.** With the nodes out of reach, a server with automatic positions opened and closed one log twice. The blocks with both heads of the first run were then zeroed, as if a power cut had kept them from the disk. The second run was joined on to what the nodes had, and a healthy replica was named for `skipped`.

**Cause.** A queue with no head passes for one that was sent and removed, and nothing in the next says that another came before it. Since [a spool with blank headers is sent](spool-without-headers-stays-for-good.md), that also holds for a spool's first queues.

**What narrows it.** The file is now [fsynced when an opening is slow to reach the nodes](power-cut-wipes-an-unheard-run.md). So a real power cut needs both runs to be opened in its last second, and the kernel to have written only the later one's blocks. The tester's script zeroes blocks that were synced, and still shows it.

**Fix.** None was built. The next run would have to name the one before it, in its label, and the adopter to open an empty, unclosed run in the place of one that neither the spool nor the nodes have. That must not bring back a run that the nodes have forgotten as spent.

**Test.** `TestOpenBugARunIsJoinedOnToWhatPrecededALostOne` in `recorder`, which is expected to fail.
