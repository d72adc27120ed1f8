# A sweeper outgrew its memory on large values

**Found by** a model tester of overloads (O5).

**How it showed.** With 300 rooms of 100 KB to catch up on, a sweeper that may use 1 GiB passed 1,280 MiB within 6 s, at each start.

**Cause.** Each visit had a cache of 48 MB and reads of 32, and dozens ran at once. Their workspace counted only the keys of states.

**Fix.** A visit books each block's weight there before it is decoded, up to its cache and one read. The cache for a long backlog is at most half the workspace. The first of the heavy visits never waits, and that passes to the next once it has booked nothing for 10 s, since its reducer may hang.

**Tests.** `TestVisitsOfLargeRecordsTakeTurnsButWaitForNoneThatHangs`. In the tester's script the sweeper took 558 MiB at most, and found all 30 splits in 18 s.

**Cost.** Visits that read over 2 MB take turns once they fill the workspace, which is a ninth of the sweeper's memory, and up to a third while it keeps few rooms. At first it was only that ninth, which two old rooms' backlogs could fill.
