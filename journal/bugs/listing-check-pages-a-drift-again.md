# A check that listed the state paged a drift again

**Found by** a model tester of questions and alerts (A38).

**How it showed.** One drift had two alerts.

**Cause.** Only a drift of no replica could be restated with its key.

**Fix.** Any keyless one can, by the rule of the window.

**Test.** `TestADriftWithAKeyIsAnOlderOneOnlyIfItsWindowHoldsThat`

**Cost.** None.
