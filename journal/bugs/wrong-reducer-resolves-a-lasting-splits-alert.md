# A sweeper with the wrong reducer resolved the alert of a split that lasted

**Found by** a model tester of questions and alerts (A20).

**How it showed.** A sweeper was restarted with the wrong reducer, and the alert of an `order` split resolved.

**Cause.** A split that only replay shows is left out under a reducer that fails its trial, and its absence passed for a healing.

**Fix.** By [the rule](../only-a-proof-ends-an-incident.md), it stays unsettled, and its room listed as differing.

**Test.** `TestAWrongReducerEndsNoListedSplit`, which failed without the rule.

**Cost.** None.
