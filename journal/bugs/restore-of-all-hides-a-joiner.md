# A restore of all nodes hid a joiner

**Found by.** A model tester, on real processes.

**How it showed.** A quiet open room agreed after such a restore had lost the whole log of a replica that joined and split.

**Cause.** Only pauses in known logs were doubted.

**Fix.** A room from before the restore gets no `agree` over the undone time, unless its replicas are named.

**Test.** `TestARestoreOfAllNodesMayHaveLostAJoiner`, and the tester's script.

**Cost.** Those refusals, whose command names the replicas.
