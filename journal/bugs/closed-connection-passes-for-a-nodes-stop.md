# A closed connection passes for a node's stop

**Found by** a model tester, on real processes.

**How it shows.** Node c is cut off, and the proxy in front of it ends. The volume of a is copied, and a and b save a split. Then b dies, a reboots on the copy, and c's link returns. Node a votes at once, and `bisect` agrees.

**Cause,** by reading. `Wear.Hear` takes a connection that ends within 3 s of its last call for the end of that life. So c says that it heard a stop, which proves a's disk.

**Fix.** A node notes on its disk each peer that has been silent for 3 s. Such a peer's word proves nothing of that disk.

**Test.** `TestAConnectionThatAProxyClosesProvesNoDisk`, which failed before. The tester's script no longer shows the bug.

**Cost, and what is left.** A flush of the index when a peer goes or returns. A copy from those 3 s, or from before the cut with no write since, still passes: [it is the twin of a killed pod](../proving-a-disk.md#what-no-program-can-tell).
