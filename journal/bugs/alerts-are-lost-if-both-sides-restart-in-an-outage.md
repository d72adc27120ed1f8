# Alerts are lost if both sides restart in an outage

Status: fixed

**Found by.** The model that kept alerts up through outages.

**Cause.** A sweeper that can't read its ledgers asks Alertmanager what still fires. If both have restarted, neither knows, and nothing fired until the nodes were back.

**Fix.** The sweeper then fires `SplitpointAlertsMissing`. It stays quiet if it has read the ledgers of all its share before, since it then brings their alerts back itself, or if that Alertmanager has been up since it had them all.

**What failed.** The first version fired at any restart of Alertmanager in an outage, in case another sweeper had died. `TestAlertsFollowTheRealStatesThroughFaults` caught that as a needless page: the sweepers had brought back every alert.

**What is left.** While no node at all answers, nobody takes over from a sweeper that dies. If Alertmanager restarts too, only `SplitpointSweeperDown` tells of it until a new sweeper starts.

**Rejected.** A file of the sweeper's own: in Kubernetes it goes with the pod, and it would know nothing of another sweeper's rooms.

**Test.** `TestOneAlertStandsInForThoseLostWhenBothSidesRestartInAnOutage`. It replaces a test that asked for one firing alert of any name with all nodes down. It also has two of three down, and two or three of a room's homes among nine nodes, and demands the split's own alert once they are back.
