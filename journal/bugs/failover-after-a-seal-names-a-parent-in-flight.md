# A failover after a seal makes a skip of a parent that was in flight

Status: open

**Found by.** A model tester of the fixes to the roll call and to seals.

**How it showed.** A log was sealed just after an event had overtaken its parent. Once the replica went on from another's snapshot, it was named and posted for a healed skip.

**Cause.** [The rule for seals](sealed-log-with-a-parent-in-flight-is-called-skipped.md) knows only those at a log's end.

**Fix.** Given up, after one was undone. It excused a young hole in a lineage that was left at a seal. A real skip then [got `agree` under `--exhaustive`](failover-makes-exhaustive-agree-over-a-paged-skip.md), or [went unposted though it lasted](failover-from-a-later-snapshot-hides-a-lasting-skip.md). And the false skip came back [with a bound](until-before-a-failover-names-a-parent-in-flight.md), or [with a later skip](later-skip-convicts-a-parent-in-flight-at-a-seal.md).

**Test.** `TestOpenBugAFailoverAfterASealMakesNoSkipOfAParentInFlight` in `internal/debug/verdict`, which is expected to fail.

**Cost.** None known.
