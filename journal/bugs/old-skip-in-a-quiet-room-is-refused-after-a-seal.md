# An old skip in a quiet room is refused after a seal

**Found by** a model tester of the fixes on missing runs.

**How it showed.** Five records over 44 s show a skip, the server is sealed, and the room was refused as `gap`.

**Cause.** [The fix for two steps of a clock](two-clock-steps-turn-a-late-parent-into-a-skip.md) counted no pause for over 2.5 s, so a hole needed six records.

**Fix.** Pauses count in full, less what the writer's clock gained between the run's opening and its recorder's last vouch. The longest still doesn't count: a clock that lagged and was set right leaves the same records.

**Test.** `TestASkipThatFewRecordsShowForLongIsNamedAfterASeal`, and the tester's script. The test has moved to a cluster, and plays the past with steps too. Its first form had no nodes, and so nothing that told the two apart.

**What is left.** A seal of one log writes off no recorder, and an export keeps no such times. There a hole still needs six records or a sweeper's word.
