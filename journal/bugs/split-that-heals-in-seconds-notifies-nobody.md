# A split that healed in seconds notified nobody

**Found by** a model tester of questions and alerts (A5), with a real Alertmanager.

**How it showed.** A key was overwritten 8 s after its split was posted, and no notification came.

**Cause.** Alertmanager drops an alert that resolves within `group_wait`. Only a split that had healed before its post had a least time.

**Fix.** Every alert fires for ten minutes from its post. The ledger stores that moment, so that a takeover keeps it. The special case is gone.

**Test.** `TestASplitThatHealsJustAfterItsPostStillPages`, which failed without the fix. `TestAnAlertLinksToItsPageAndResolvesAfterAResync` demanded a resolution seconds after the post. It became `TestAnAlertLinksToItsPageAndGetsItsEndAfterAResync`, which holds the end that a real Alertmanager has to both bounds.

**Cost.** An alert resolves up to ten minutes later.
