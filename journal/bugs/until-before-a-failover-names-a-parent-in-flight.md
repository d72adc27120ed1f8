# A bound before a failover names a parent that was in flight at a seal

Status: fixed, with [the bug that it is a case of](failover-after-a-seal-names-a-parent-in-flight.md)

**Found by.** A model tester of the later fixes to verdicts.

**How it showed.** With the fix that was then in place, plain `bisect` agreed, but an `--until` between the hole and the failover named a lasting skip.

**Cause.** It is a case of [the false skip after a seal and a failover](failover-after-a-seal-names-a-parent-in-flight.md).

**Fix.** None. That fix was undone.

**Test.** That bug's test.

**Cost.** None known.
