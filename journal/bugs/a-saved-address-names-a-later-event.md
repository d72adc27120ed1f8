# The saved address of two hashes named a later event

**Found by** a model that tried the product as an adopter.

**How it showed.** Two hashes had already recurred when `serve` was asked. Once they recurred again, the same address named another event.

**Cause.** `serve` pinned an answer with `around`, which lists no other places. So it left unpinned just those pages that had some.

**Fix.** It pins every page with `as-of`, the time of the hashes' newest place. Later places don't count, and the earlier ones are chosen among and listed as before.

**Test.** `TestASavedAddressKeepsItsEventThoughTheHashesRecurAgain`, seen to fail without the fix.

**Left.** It goes by the records' times. A hash that recurs later, and is stamped no later than that, still counts.
