# A late tail cost the room's whole past

**Found by** a model that traced the sweeper's visits in a long day.

**How it showed.** After a killed server's last records had come, the next visit passed 400,000 events of 400,000 again, and so did every query until then. The sweepers fell behind, the more so the older the rooms.

**Cause.** Those records move the run that has followed. The book had one anchor for each log, at its end, and was discarded if any failed. With it went the snapshots, the links and every log's index.

**Fix.** Each snapshot has the anchors of its time, and a sweeper or a query goes back to the last whose anchors hold (`marks/retreat.go`). Links, recollections and clocks are cut back to there. An index and a prelude have a chain hash of their own, and an index keeps its directory from before each of its log's last two runs. [The options are here](../visits-by-what-is-new.md#a-late-tail).

**Tests.** `TestAVisitAndAQueryCostNoMoreAtTenTimesTheAge` counts what is read. `TestALateTailChangesNoAnswerThatMarksGive` holds answers to `--exhaustive`, and the listing, links and indexes to those of a new sweeper. It fails if the snapshot's, the index's or the links' check is taken out.

**Cost.** About 50 bytes a log in each snapshot, and up to three more copies of an index's last values. A late run that lands before a log's last two still has that log indexed again.
