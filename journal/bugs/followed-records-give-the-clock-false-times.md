# Followed records gave the sweeper's clock false times

**Found by** a model that read the sweeper's code for its costs.

**How it showed.** In a test only. A log's clock jumped ahead for 50 records and stepped back. With the sweeper's marks, `--until` a time then ended that log at position 101, and with none at 5,001.

**Cause.** A node sends a follower the records that are in no block yet without their times. The sweeper noted them in the log's clock all the same, mostly as zero. Later records were held against a latest time that was too early, so their step back left no trace.

**Fix.** The client gives such a record `source.UnknownTime`, and the clock counts it as unseen, so a search by time reads on from there.

**Test.** `TestAClockThatStepsBackAfterFollowedRecordsIsSeenTo`.

**Cost.** None: those records were read before too, as if their clock had stepped back to 1970. That remains slow. The nodes would have to send the times.
