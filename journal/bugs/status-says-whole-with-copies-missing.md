# `status` said whole while a node was cut off from its peers

**Found by:** a model tester who checked recorded histories

**How it showed:** The cut-off node lacked a room, and `status` exited 0.

**Cause:** A node counted as whole until its last comparison was three minutes old.

**Fix:** A node is whole only once each peer has answered it since `status` began, and its last round with each has worked. Nor is one that has yet to survey its store for damage.

**Test:** `TestACutOffNodeKeepsTheClusterFromBeingWhole` in `internal/capture/node`.

**Cost:** `status` takes about half a second longer, and five seconds to name a cut.

**What failed on the way:** Counting a peer as lost after 3 s of silence still said whole in the first seconds of a cut.
