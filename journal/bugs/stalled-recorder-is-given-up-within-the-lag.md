# A recorder that stalls is given up on within the lag

**Found by** the independent check's `deploys`, on five shared cores of a saturated machine.

**How it showed.** With one node of three dead, seven questions about closed rooms were refused within 6 s, because two recorders had gone silent. The two that were kept took 3.9 s each.

**It was not their closing.** That was the first guess. The nodes' metrics of that run say otherwise, in seconds from the first refused question:

| Time | Recorders connected | Oldest vouch | |
| --- | --- | --- | --- |
| -1 | 24 | 1.6 to 2.0 s | Usual |
| 2 | 24 | 3.3 s | |
| 4 | 24 | 5.4 to 5.7 s | On both nodes, while thousands of records a second still came |
| 7 | 24 | 1.4 to 1.9 s | All vouch again |
| 10 | 0 | | Only since the last row have the nodes worked on closes |

`TestRecordersThatCloseBesideADeadNodeAnswerTheRoll` passes with no change, too.

**Cause.** Running recorders stalled for some seconds. A roll call waits 10 s for one that says it is behind. But unless the node is saturated, it gave up on one that has held a token for 2 s and made no call (`liveness.rollCall.givesUpOn`). That rule is the only one that fits a connected recorder and a refusal in under 4 s. Why they stalled isn't known: all 24 shared one process, and no profile was taken.

**Fix.** A vouch covers a recorder for 10 seconds, so a person's roll call now waits for a connected one until its last vouch is that old. A longer wait can give no false `agree`. One that has hung up, or has never vouched, gets no more time than before. Nor does any in a sweeper's call, which comes back to the room anyway, or while another recorder is long gone.

A recorder could instead call with no echo while its pump is busy. That helps only if the pump alone stalled, which isn't shown.

**What that uncovered.** `TestARepeatOnARecorderThatIsCutOffIsNoDrift` then failed, since its cut now lasts 10 s. A recorder that was back had saved all, but paused for up to 0.2 s more before it vouched again, and was refused at once as long silent. Any answer of that node now ends the pause. The test is unchanged.

**What it broke.** A running room that had yet to log since the question waited out the stall too, though its next records would have settled it. It now looks for those first: `TestARunningRoomThatGoesOnWaitsForNoStalledRecorder`. The fault simulation showed that, since its sabotage "list no unheard run" was no longer caught. That also shows a blind spot of its checker, which counts a live log's records: a run that an answer leaves out goes unnoticed if as many others came during the question.

**Cost.** The nodes can't tell a stall from a freeze or a cut. So in the first 10 s of those, a question that the silence refuses now waits out those seconds, where it took 2 or 3. Later ones are refused at once, as before. `TestAnAgreementPastACloseIsRefusedAtOnceWithARangeThatAnswers` is unchanged, but its 3 s now hold only because its frozen recorder has never vouched.

**What is left.** On real processes, a freeze of 8 s still got 19 of 48 questions refused after these changes. Running rooms no longer wait, which is the likely cause. It has no test.

**Tests.** `TestARecorderThatStallsForLessThanTheLagCostsNoAnswer` failed before. `TestARecorderThatStallsIsWaitedForOnlyWhileItsVouchLasts` bounds the wait.
