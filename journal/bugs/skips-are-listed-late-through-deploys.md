# Skips are listed late through deploys

**Open.** Found by the independent check. [Its earlier runs](../leads-alerts.md#the-issues-other-demands) are with the leads.

**Cause.** Three waits came in a row: up to 10 s for the room's block, or 15 for its turn, then 10 s of grace from the sweeper's first sight of the hole, and then the roll calls beside a silent recorder.

**What is fixed.** The grace counts from when the nodes got the hole's records, as it does for a query, so the first two overlap. `TestAHolesGraceRunsFromWhenTheNodesGotIt` shows that.

The schedule ran unchanged on five shared cores, once before and once after:

| | Late listings | Needless refusals | Wrong or lost |
| --- | --- | --- | --- |
| Before | 1: a skip's room was listed as differing after 31 s | 0 | 0 |
| After | 0 | 7 | 0 |

**What is open.** One run doesn't show that the lateness is gone, and the schedule still fails. Its refusals came within six seconds, for two silent recorders, while a node was dead and the fleet was about to close its servers. [Those had stalled](stalled-recorder-is-given-up-within-the-lag.md), before any close.

**Test.** `TestSplitsAreListedInTimeThroughDeploys` runs that schedule, and is expected to fail.
