# A healed split paged again by the Prometheus rule

**Found by** a model tester of the outside tools (A35).

**How it showed.** A posted split that healed within ten minutes paged a second time, just after its alert had resolved.

**Cause.** The alert inhibits the rule `SplitpointNewSplit`, and ended before that did.

**Fix.** [Every alert fires for ten minutes](split-that-heals-in-seconds-notifies-nobody.md).

**Test.** `TestASplitThatHealsJustAfterItsPostStillPages`, which failed without the fix.

**Cost.** As there.
