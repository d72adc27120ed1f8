# The sweeper's marks outlived a late run, and a healthy replica was named

**Found by** a model tester of moving logs, on real processes.

**How it showed.** A replica moved to a server that was cut off and then crashed, and started again elsewhere. The sweeper read that last run. Then the crashed server's spool came, with a gap after it, and moved the run. In a healthy room `splits` listed a drift and `bisect --until` named it. In a faulty one the real fault was never listed.

**Cause.** A book is tied to each log by the chain hash at the last position that it read. Where that position now lay in a gap or had expired, the book was kept unchecked, though the log's epoch had changed. Its links go by position, so the late run's restore got the later run's source. The next visit set new anchors, and the stale book passed every later check. A second copy of the test, for readers that make no pass, had the opposite rule.

**Fix.** One rule, in `marks/anchors.go`: a book is used under the epoch that it was made under, or where a chain hash ties it to the new one. At the floor that hash is the floor's checkpoint, so an idle log that expires and opens again keeps its marks. Any other book is discarded. The sweeper then also drops what its last listing kept by position, such as holes and how far it had read.

**Tests.** `TestMarksChangeNoAnswerOnceALateRunHasMovedTheLog` named a drift in the healthy room before the fix. `TestMarksOutliveANewRunOfALogThatHasExpiredAsFarAsTheyGo` holds the cost down.

**Cost.** The room is swept anew in the cases that were wrong, and where records expired unread while its log gained a run.
