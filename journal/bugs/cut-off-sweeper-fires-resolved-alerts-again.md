# A cut-off sweeper fired resolved alerts again

**Found by** a model tester of questions and alerts (A16).

**How it showed.** Alerts fired and ended in turn.

**Cause.** Repeats needed no node.

**Fix.** A sweeper repeats only while most nodes answer it and, after a lapse, only once it has visited the room again.

**Test.** `TestASweeperRepeatsOnlyWhatItKnowsToHold`, which replaces `TestRepeatsNeedNoNode`.

**Cost.** An outage of the nodes that lasts over an hour resolved the alerts, [until that was fixed](alerts-lapse-in-a-long-outage.md).
