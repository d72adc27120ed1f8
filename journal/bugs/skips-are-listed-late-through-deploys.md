# Skips are listed late through deploys

**Open.** Found by the independent check. [Its last runs and the likely cause](../leads-alerts.md#the-issues-other-demands) are with the leads.

With the stream it ran once more, on four cores that had other work. Capture itself fell 28 s behind, so its 28 late listings settle nothing. Skips were still the latest, by up to three minutes.

**Test.** `TestSplitsAreListedInTimeThroughDeploys` runs that schedule, and is expected to fail.
