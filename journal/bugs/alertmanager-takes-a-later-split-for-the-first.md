# Alertmanager takes a later split on the same event for the first

Status: fixed

**Found by.** A model tester of the clients and connectors.

**How it showed.** A replica repeated an event, was resynced, and repeated it again. `splits` listed two, but Alertmanager had one alert and told nobody.

**Cause.** It merges alerts with equal labels, and no label held what tells two incidents on one event apart.

**Fix.** The label `incident` does.

**Test.** `TestEachIncidentOnOneEventIsAnAlertOfItsOwn` in `internal/debug/sweep`. The find's script passes, with a real Alertmanager.

**Cost.** None known.
