# `--since` a time took a head for each ended log

**Found by** a model that asked about the long day's old rooms.

**How it showed.** In rooms of 2,000 moves, `bisect --since TIME` had no answer after 10 s.

**Cause.** A search that found no record so late took a new view, in case the log had grown, and forgot the old one first. So each ended log cost a full head. Where replicas kept their names, each run that had moved was searched by a call of its own, from the oldest on.

**Fix.** A search under a head takes no new view if the one at hand has all of that head's records. Runs that end earlier are ruled out by one call. In a room of many logs, the book's clock spares the call for an ended one.

**Test.** `TestASearchPastALogsEndAsksForNoOldRunAgain` and `TestNoVisitOrPageReadsTheLogsThatARoomOnceHad`. `TestASearchOfMovedRunsFindsATimeThatALaterRecordPrecedes` holds the answer where a clock stepped back.

**Cost.** One more call in that case.
