# A sweeper's guess of a late start hides a drift from a page

Status: fixed

**Found by.** The project's own test `TestASkipPastAPageExcusesNoDrift`, which failed in about 1 run of 6 on d583ae0, and in every run once listings came sooner.

**How it showed.** A log with no opening restore drifted on a key before its first use, and much later skipped an origin's first event on that key. A page from before the skip agreed, if a listing had come at the right moment as the logs grew.

**Cause.** The skip and the value that was found passed for a capture that began in a running room. The sweeper stores that guess, and a page takes it over.

**Fix.** A skipped event that is the child of one of the log's own records can't precede its capture, so it is no such sign. That rule had held only for events past the range.

**Test.** That test, unchanged. It then passed 240 of 240 runs. `TestLateCaptures` fails the same three of 2,279 rooms from seed 32,000,000 with and without the fix.

**Cost.** One more record is read for each skip, where a log lacks an origin's first event.
