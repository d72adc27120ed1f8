# Skips are listed late through deploys

**Open.** Found by the independent check. [Its last runs and the likely cause](../leads-alerts.md#the-issues-other-demands) are with the leads.

**Test.** `TestSplitsAreListedInTimeThroughDeploys` runs that schedule, and is expected to fail.
