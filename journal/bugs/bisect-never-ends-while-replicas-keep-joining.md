# Bisect never ends while replicas keep joining

**Found by** a model tester of stalls.

**How it showed.** `bisect` never ended in a room that new replicas kept joining.

**Cause.** Each log that opened during a wait for the flush began another wait.

**Fix.** Only the logs that opened during the first wait are waited for, since later ones hold nothing from before the question. A source that they rest on is waited for within the question's ten seconds.

**Test.** `TestReplicasThatJoinAfterAQuestionDoNotProlongIt`, which fails without the fix. The tester's script passed at first, in up to 49 s.

**Two more causes.** On later code the script failed on a loaded machine, with no answer in 60 s. Two premises of `agree`, and the list of who is behind, read each of the 3,000 logs' ends one after another, and each read cost a node [a block that thousands of logs shared](reopening-a-crowded-room-costs-by-the-square.md). They now read 32 at a time. `TestTheLogsOfACrowdAreNotReadOneAfterAnother` fails without that. On a loaded machine the script's `bisect` went from 40 s to 8, in one run each.

**Cost.** None is known. See [the rule](../missing-runs.md).
