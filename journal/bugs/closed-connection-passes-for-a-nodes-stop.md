# A closed connection passes for a node's stop

**Status: open.** Found by a model tester, on real processes.

**How it shows.** Node c is cut off, and the proxy in front of it ends. The volume of a is copied, and a and b save a split. Then b dies, a reboots on the copy, and c's link returns. Node a votes at once, and `bisect` agrees.

**Cause,** by reading. `Wear.Hear` takes a connection that ends within 3 s of its last call for the end of that life. So c says that it heard a stop, which proves a's disk.

**To see it:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/capture/node -run 'TestAConnectionThatAProxyClosesProvesNoDisk'`
