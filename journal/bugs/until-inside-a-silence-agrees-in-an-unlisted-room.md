# An `--until` inside a silence agreed in a room with no list of members

**Found by.** The model that made silences refuse answers.

**How it showed.** A newcomer split on a server that was cut off. A range that ended inside the known logs agreed, and gave the split once the server was back.

**Cause.** Only a range that reached a log's end had the roll called.

**Fix.** A head says through when all recorders have vouched, and any range that ends later has the roll called.

**Test.** `TestARangeOfAnUnlistedRoomAgreesOnlyIfItEndedBeforeASilence`.

**Cost.** Those ranges are refused unless the replicas are named, as the suggested command does.
