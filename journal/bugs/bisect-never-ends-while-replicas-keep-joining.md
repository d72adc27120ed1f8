# Bisect never ends while replicas keep joining

**Found by** a model tester of stalls.

**How it showed.** `bisect` never ended in a room that new replicas kept joining.

**Cause.** Each log that opened during a wait for the flush began another wait.

**Fix.** Only the logs that opened during the first wait are waited for, since later ones hold nothing from before the question. A source that they rest on is waited for within the question's ten seconds.

**Test.** `TestReplicasThatJoinAfterAQuestionDoNotProlongIt`, which fails without the fix. The tester's script passes.

**Cost.** None is known. See [the rule](../missing-runs.md).
