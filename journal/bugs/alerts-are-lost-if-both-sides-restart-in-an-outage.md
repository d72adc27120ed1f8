# Alerts are lost if both sides restart in an outage

Status: fixed

**Found by.** The model that kept alerts up through outages.

**Cause.** A sweeper that can't read its ledgers asks Alertmanager what still fires. If both have restarted, neither knows, and nothing fired until the nodes were back.

**Fix.** The sweeper then fires `SplitpointAlertsMissing`. It stays quiet if that Alertmanager has been up since it last had all the ledgers' alerts, so an outage or a cut by itself pages nobody twice.

**Rejected.** A file of the sweeper's own: in Kubernetes it goes with the pod, and it would know nothing of another sweeper's rooms.

**Test.** `TestOneAlertStandsInForThoseLostWhenBothSidesRestartInAnOutage`. It replaces a test that asked for one firing alert of any name with all nodes down. It also has two of three down, and two or three of a room's homes among nine nodes, and demands the split's own alert once they are back.
