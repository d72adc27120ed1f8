# A room that has just grown busy can wait four more seconds for its sweep

Status: fixed

**Found by.** A model fixer, as a failure of `TestRoomsThatGrowBusyDoNotWaitForTheirQuietTurns` in about 1 run of 100.

**How it showed.** A room had 5,220 of 9,000 events unswept after five busy seconds.

**Cause.** The visit that measures its new rate could come within one beat of the last, and find nothing.

**Fix.** That visit comes at least a beat later.

**Test.** That test, unchanged. It then passed 1,000 of 1,000 runs.

**Cost.** None known.
