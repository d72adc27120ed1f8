# A room's ended logs cost their square

**Found by** a model that profiled a long day, and traced by a model that measured rooms of up to 10,000 ended logs.

**How it showed.** A visit took 68 ms with 1,000 closed logs, and 10 s with 10,000. Where replicas checked their state once more after a snapshot, it took 5.5 s with 1,000. Bare questions and listings read every log, and every head carried them all.

**Cause.** To tell whose lists of members count, the roster asked about each pair of logs whether one had moved, which could read records. Finding each root, each written-off pause and each compared log was quadratic too.

**Fix.** Each is linear, and what it read is kept with the link. Later heads leave out closed logs and runs. See [Ended logs](../ended-logs.md), which also has what still grows.

**Test.** `TestNoVisitOrPageReadsTheLogsThatARoomOnceHad`, `TestALaterHeadCostsNoMoreAtTenTimesTheClosedLogs`, `TestALaterHeadCostsNoMoreWithManyClosedRuns` and `TestAnUnsweptRoomCostsAboutAsMuchWithMovesAsWithout`.

**Cost.** A link has three more numbers. A head's request has two more fields, from level 4. While nodes differ on a closed log, as when its records expire, a later head takes two polls.
