# A silent first name server stopped `admin` and `status`

**Found by.** A model tester of the operator's tools.

**How it showed.** `admin` and `seal --silent-for` failed, and `status` called all nodes down.

**Cause.** Their calls gave up within the 5 s that the resolver waits before it asks the next server.

**Fix.** A command looks up all names before its first call, and starts its clocks once one has been answered.

**Test.** The second half of `TestANodeIsReachedThoughItsNameTakesLongerThanAConnectionMay`, which fails with no lookup ahead, and the tester's script.

**Cost.** None: the lookups were made anyway.

**What failed on the way.** A model tester of the fix showed that one named node among addressed ones held up every command for 15 s. There is now no wait where a quorum needs no name: `TestAQuorumWithAddressesWaitsForNoName`.
