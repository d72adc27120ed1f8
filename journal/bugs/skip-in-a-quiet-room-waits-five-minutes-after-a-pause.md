# A skip in a quiet room waited five minutes after a pause

**Found by** a model tester of questions and alerts (A40).

**How it showed.** It was posted after 285 s.

**Cause.** A hole in a silent log had no due time, and a vouch is in no feed.

**Fix.** Its room is visited every 10 s.

**Test.** `TestASkipThatWaitsForASilentRecorderHasADueTime`

**Cost.** Those visits go on until the recorder returns or is sealed.
