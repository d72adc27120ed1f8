# The nodes' Secret outgrew Kubernetes

**Found by.** A model tester of what the product assumes of outside things.

**How it showed.** With 18 nodes it had 1.27 MB, over the limit of 1 MiB.

**Cause.** It held every node's file, and each file grows with the number of nodes.

**Fix.** Past 15 nodes each has a Secret of its own, and a zone's pods mount theirs as one projected volume. Smaller clusters keep the one Secret, so that they upgrade as they are.

**Test.** `TestEachOfManyNodesGetsItsFileFromASecretThatKubernetesTakes`. It failed without the fix, and the script now passes. Neither runs Kubernetes.

**Cost.** A cluster that grows past 15 nodes must make those Secrets first.
