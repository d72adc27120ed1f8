# Alerts are lost if both sides restart in an outage

**Open.** Found by the model that kept alerts up through outages.

**Cause.** A sweeper that can't read its ledgers asks Alertmanager what still fires. If both have restarted, neither knows. It showed with all nodes down, and not in one try with one of three up. A fix would need a sweeper to keep state of its own, and none was built.

**Test.** `TestAlertsOutlastARestartOfBothSidesInAnOutage`, expected to fail.
