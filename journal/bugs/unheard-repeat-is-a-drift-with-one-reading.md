# A faithful load after an unheard run was a drift with one reading

**Found by** a model that went through the documented limits.

**Cause.** A server that never reached a node leaves [the records of a bad load](unheard-repeat-is-called-drift.md), and the report gave only that past.

**Fix.** A drift at a restore that begins a run with automatic positions, and names no source, has the second reading `unheard_run`.

**Test.** `TestABadLoadThatNoPositionFollowsOnMayBeAnUnheardRun`, seen to fail without the fix.

**Cost.** A really bad load of that kind has both readings too.
