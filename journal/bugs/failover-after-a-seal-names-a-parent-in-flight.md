# A failover after a seal makes a skip of a parent that was in flight

Status: fixed

**Found by.** A model tester of the fixes to the roll call and to seals.

**How it showed.** A log was sealed just after an event had overtaken its parent. Once the replica went on from another's snapshot, it was named and posted for a healed skip.

**Cause.** [The rule for seals](sealed-log-with-a-parent-in-flight-is-called-skipped.md) knows only those at a log's end.

**Fix.** A premise of [the gate](../the-gate.md): the hole had lasted 10 seconds before the seal, by its own log or on a sweeper's word, or the next snapshot still has it. Otherwise the answer is `undecided`, and nothing is posted. It isn't `gap`, since the log has no missing position to name.

**What failed on the way.** An excuse for a young hole in a lineage that was left at a seal. A real skip then [got `agree` under `--exhaustive`](failover-makes-exhaustive-agree-over-a-paged-skip.md), or [went unposted though it lasted](failover-from-a-later-snapshot-hides-a-lasting-skip.md). And the false skip came back [with a bound](until-before-a-failover-names-a-parent-in-flight.md), or [with a later skip](later-skip-convicts-a-parent-in-flight-at-a-seal.md).

**Test.** `TestAYoungHoleAtASealIsUndecidedAfterAFailover` and `TestASweepersWordOnAHoleCountsOnlyIfItWasGivenBeforeTheSeal` in `internal/debug/verdict`.

**Cost.** A real skip at the end of an idle log is refused too, unless a sweeper saw it last.
