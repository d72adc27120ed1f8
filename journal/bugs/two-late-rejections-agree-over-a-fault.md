# A wrong rejection passed for right once another event had had its effect

**Found by.** A model tester of the fixes to the packages.

**How it showed.** Three ways, each also before [the fix for late rejections](late-rejection-blames-the-reducer.md): `agree` over the fault, a later event named, and a split of two replicas that were wrong alike.

**Cause.** The outcome from the values that were read equalled what the replica held at the late record, which so counted as reproduced.

**Fix.** `serveReducer` then rejects the record, and a rejection never confirms a late one.

**Test.** "a wrong rejection counts though another event has since done what it should have", which failed without the fix.

**Cost.** The report's expected and actual values are then equal. Its payload shows what was read.
