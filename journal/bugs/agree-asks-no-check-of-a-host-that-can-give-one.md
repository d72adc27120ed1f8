# `bisect` agreed over a drift, though the recorder could read the state

**Found by** a model tester of limits.

**Cause.** Only a timer asked for checks.

**Fix.** The poke before an open-ended verdict has Node, Yjs and watched Go logs check first.

**Test.** `TestAnAgreementAsksAWatchedLogForACheck`.

**Cost.** A check of each log at most every 5 s. A Go report is awaited for only 2 s. Older nodes pass no request on, and a reader that can't write in a local folder makes none.
