# A late parent hides an expired difference

Status: fixed

**Found by.** A model tester of the verdicts.

**How it showed.** Replica `b` got a key wrong, that record expired, and the key stayed idle. Then `b` moved to another server while a parent was late. The whole room was refused as `expired`, but the pair `a b` agreed.

**Cause.** Only hashes show such a difference, and the pass compares none while two lineages differ anyway. Here they differed by the hole, which the verdict then excused.

**Fix.** Before `agree` or "all has healed", each such pair's hashes are compared at the events that both have.

**Test.** `TestALateParentHidesNoExpiredDifference` in `internal/debug/verdict` fails without the fix. Its healthy twin still agrees.

**Cost.** One probe for each pair with an unknown start and a late parent at its end.
