# A silent first name server stopped all connections

**Found by.** A model tester of what the product assumes of outside things.

**How it showed.** Every lookup timed out, though other programs reached the nodes in 5 s.

**Cause.** The lookup and the connection shared 5 s, which is just how long the resolver waits before it asks the next server.

**Fix.** The lookup goes by the resolver's own limits. Only connecting is timed.

**Test.** `TestANodeIsReachedThoughItsNameTakesLongerThanAConnectionMay`. It failed without the fix, and the script now passes.

**Cost.** A name's addresses are tried in turn, so a silent IPv6 address delays an IPv4 one by 2.5 s, where it was 0.3 s.
