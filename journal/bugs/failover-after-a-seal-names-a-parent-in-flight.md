# A failover after a seal makes a skip of a parent that was in flight

Status: fixed

**Found by.** A model tester of the fixes to the roll call and to seals.

**How it showed.** A log was sealed just after an event had overtaken its parent. Once the replica went on from another's snapshot, it was named and posted for a healed skip.

**Cause.** [The rule for seals](sealed-log-with-a-parent-in-flight-is-called-skipped.md) knew only those at a log's end.

**Fix.** A young hole is no skip either in a lineage that was left at a seal, unless the sweeper saw it last. The report names that seal.

**Test.** `TestAFailoverAfterASealMakesNoSkipOfAParentInFlight` in `internal/debug/verdict` fails without the fix. The find's script passes.

**Cost.** A real skip in the last 10 seconds of such a run, which the failover has healed, isn't named. A bound or a page from before the failover still takes the hole for a skip.
