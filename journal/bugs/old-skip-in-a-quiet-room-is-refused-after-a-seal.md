# An old skip in a quiet room is refused after a seal

**Open.** Found by a model tester of the fixes on missing runs. Five records over 44 s show a skip, the server is sealed, and the room is refused as `gap`.

**Cause.** [The fix for two steps of a clock](two-clock-steps-turn-a-late-parent-into-a-skip.md) counts no pause for over 2.5 s, so a hole needs six records. That stays, since the old bug blamed a healthy replica. A fix needs the nodes' own times, and none was built.

**Test.** `TestASkipThatFewRecordsShowForLongIsNamedAfterASeal`, expected to fail.
