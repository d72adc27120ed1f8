# The chart's steps to add nodes never ended

**Found by.** Two model testers.

**How it showed.** The second `admin add` waited for a pod that the steps start last.

**Cause.** The manual raised `node.perZone` last.

**Fix.** It raises it first, and adds one node at a time.

**Test.** The scripts' controls are the new steps with local processes. They were never run on Kubernetes.

**Cost.** The new pods fail until each has its credential.
