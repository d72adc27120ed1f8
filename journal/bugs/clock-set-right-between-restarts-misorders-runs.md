# A clock that was set right between a crash and the restart misplaced a run

Status: fixed, with a residue

**Found by** a model tester that reproduced the project's known issues.

**How it showed.** A server with a fast clock died before it reached any node. Its spool was sent with the clock set right, its run went after the next one, and `bisect` named a `drift`.

**Cause.** The next recorder corrected the dead one's epoch by its own clock's error, which was another.

**Fix.** Nobody can know that error, so the claim says that the run is undated. All of that log's counted runs must then [join by their values](short-overlap-of-two-writers-is-a-false-split.md), or the seam is `chain`. A recorder that has heard the nodes' time now keeps the corrected epoch in its spool, so only one that never did leaves such a run.

**Test.** `TestARunThatNoClockDatesIsNotJoinedWhereItDoesNotFit` in `internal/capture/node`, and `TestTheSpoolKeepsWhatARecorderHasLearntOfItsClock` in `recorder`.

**Cost.** The run stays in the wrong place: the room is refused, and not put right. Runs that begin with restores aren't compared, and may read in the wrong order.

**Expected to fail.** `TestOpenBugAnUndatedRunLiesInTheWrongPlace` in `internal/capture/node`.
