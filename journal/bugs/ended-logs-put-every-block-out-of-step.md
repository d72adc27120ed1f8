# Logs that had ended put every block out of step

**Found by.** A model that profiled the nodes on the long day.

**How it showed.** Gathering and the rewriting that follows it took a sixth to a quarter of the nodes' CPU, with 57 GB free and well under one stored.

**Cause.** There were two. A disk with under a quarter free counted as short of room, though other programs had filled it. And a block counted as out of step if it lacked any log with records, so after one move all of a room's did. Each then had the index walked for every run.

**Fix.** A log counts only if it has records as late as the block's first, and a block whose events are shared well is left alone. Nothing is gathered while a gigabyte more is free than all the blocks take.

**Test.** `TestLogsThatHaveEndedPutNoBlockOutOfStep`, which fails without the fix, and `TestNothingIsGatheredWhileFarMoreIsFreeThanTheBlocksTake`. On a small long day, blocks took 0.58 cores before, 0.74 with only the first rule, and 0.27 with both, in one run each. So the first rule showed no gain there: the old rooms' pasts do come out of step, and gathering takes what time it gets.

**Cost.** None known. On a disk that the store has crowded itself, gathering still takes the spare cores.
