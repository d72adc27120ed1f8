# A clock decides whether a skip is named

**Found by** a model tester of this round's fixes. It came with [the refusal of early skips](stored-start-passes-for-a-skip-or-a-drift.md).

**How it showed.** In a log with automatic positions and no opening restore, a step forward got a replica named for what a late start explains. After a step back, or with no times, a skip 300 events in was refused as `earlier`.

**Cause.** The log's first 10 seconds were found by one seek from its first record.

**Fix.** Pauses are added up: none for more than 2.5 s, a negative one as none, and the longest left out. `TestNoStepOfAClockDecidesWhetherASkipIsNamed` shows it.

**Cost.** A log's first six records always count as early.

**What no fix can end.** A file with no times is stamped as it is read, so such a skip is refused anywhere in it, unless it has positions or an opening restore. A healthy replica in a busy room, which got the event ahead of its ancestors and just before capture began, writes the very same file. Counting records would convict it. `TestASkipInALogWithNoTimesHasTheRecordsOfALateStart` plays both pasts, and replaces a test that demanded the name in one of them, as the tester's script still does. The refusal gives the skip as its suspect.
