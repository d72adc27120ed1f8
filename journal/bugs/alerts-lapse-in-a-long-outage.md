# Alerts lapsed in a long outage of most nodes

**Found by.** A model that reviewed [the fix for cut-off sweepers](cut-off-sweeper-fires-resolved-alerts-again.md).

**How it showed.** Every alert resolved after an hour, or at Alertmanager's restart.

**Cause.** A sweeper that lacks most nodes can't tell their outage from its own cut, and so repeated nothing.

**Fix.** Alertmanager can tell. Such a sweeper asks it what fires, and renews the leases that nobody has renewed for 15 minutes. An alert of its own that is absent was resolved by another, unless Alertmanager has restarted since it was last seen.

**Test.** `TestAlertsFireThroughALongOutageOfTheNodes`, `TestACutOffSweeperLeavesResolvedWhatAnotherHasResolved`, and with a real Alertmanager `TestAlertsFollowTheRealStatesThroughFaults`.

**Cost.** Two GETs in 30 s during an outage. A receiver that refuses them gets no repeats. If the sweeper and Alertmanager both restart in one outage, nobody who runs knows of the alerts until it ends. An alert that healed while both its old sweeper was cut off and Alertmanager was down for five minutes fires until an hour after the cut.
