# The stream passed a load of the old state after all replicas had changed alike

**Found by** a model tester of the sweeper, on real processes.

**How it showed.** All replicas dropped a key outside any event, and logged equal checks. Another then loaded the snapshot from just before. `bisect` named a lasting drift, but the sweeper made no visit and listed nothing, in 8 rooms of 8.

**Cause.** The stream keeps what a check has beyond a log's records apart, as its drift. It worked out what a load should hold without that, and compared two logs at one cut without it.

**Fix.** Whatever is compared between logs goes by `lane.holds`, which has the drift.

**Test.** `TestALoadIsHeldToWhatAllLogsHaveChangedOutsideEvents`.

**Left,** by reading. A seed has no drifts. So if the stream begins after the change, such a load is seen at the next check of an older log.

**Cost.** None. A load of the changed state no longer raises an alarm.
