# A seal with an old file leaves logs open

**Found by** a model tester of the operator's tools.

**How it showed.** With a file from before three nodes were added, `seal --silent-for` missed an eighth of the logs.

**Cause.** It asked only the nodes in the file.

**Fix.** The lists of silent logs and the rolls are asked for again if the replies bring a newer map.

**Test.** `TestAClientWithAnOldMapFindsAllSilentLogs`. It failed without the fix, and the tester's script passes.

**Cost.** None.
