# A closed connection passes for a node's stop

**Found by** a model tester, on real processes.

**How it shows.** Node c is cut off, and the proxy in front of it ends. The volume of a is copied, and a and b save a split. Then b dies, a reboots on the copy, and c's link returns. Node a votes at once, and `bisect` agrees.

**Cause,** by reading. `Wear.Hear` takes a connection that ends within 3 s of its last call for the end of that life. So c says that it heard a stop, which proves a's disk.

**Fix.** That guess is deleted. A node that is told to stop says so on its own disk, which has [one witness at a time](../proving-a-disk.md).

**Test.** `TestAConnectionThatAProxyClosesProvesNoDisk`, which failed before. The tester's script no longer shows the bug.

**Cost.** A pod that is killed beside a dead node waits for that node.
