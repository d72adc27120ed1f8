# A first folder answered and acknowledged alone

**Found by** a model tester, on real processes.

**How it showed.** The first node of a grown cluster, unpacked again during a cut, denied rooms and saved one copy.

**Cause.** A folder alone passed for a new cluster.

**Fix.** The machine's memory keeps the node's newest map, which an empty folder takes. Empty nodes begin a cluster only within a day of `init`, or on `admin begin`.

**Test.** `TestOldFoldersBeginAClusterOnlyOnAnAdminsWord`. It wasn't run without the fix. The remembered map has no test in the project. The tester's script no longer shows the bug.

**Cost, and what is left.** A late first start takes a command. Within the first day, on restarted machines, the bug remains: clients don't remember the map.
