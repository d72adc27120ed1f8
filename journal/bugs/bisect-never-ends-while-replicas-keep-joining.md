# Bisect never ends while replicas keep joining

**Found by** a model tester of stalls.

**How it showed.** `bisect` never ended in a room that new replicas kept joining.

**Cause.** Each log that opened during a wait for the flush began another wait.

**Fix.** Only the logs that opened during the first wait are waited for, since later ones hold nothing from before the question. A source that they rest on is waited for within the question's ten seconds.

**Test.** `TestReplicasThatJoinAfterAQuestionDoNotProlongIt`, which fails without the fix. The tester's script passed at first, in up to 49 s.

**Still open.** On later code the script failed 2 of 2 runs on a loaded machine, with no answer in 60 s. Its control took 17 s, where the tester had 6 s. One stack showed `refuseDisjoint` asking the nodes for a log's checkpoint, and the room has 3,000 logs.

**Cost.** None is known. See [the rule](../missing-runs.md).
