# A room past 1,024 logs never streamed again

**Found by** a model's reading of the long day's costs.

**How it showed.** Where replicas are named for their pods, each move adds a log. After about a day of deploys every change of such a room got a visit.

**Cause.** The stream kept a lane for each log, went through all at each block, and gave up past a limit.

**Fix.** A lane that has been retired for two minutes gives way to a stub of eight bytes, and so does a log that ended long before a seed.

**Test.** `TestARoomThatHasMovedThousandsOfTimesIsStillCalm`.

**Cost.** A log that goes on after 2,048 others have ended takes a new seed.
