# A clock that was set right between a crash and the restart misplaced a run

Status: fixed; the residue is a limit

**Found by** a model tester that reproduced the project's known issues.

**How it showed.** A server with a fast clock died before it reached any node. Its spool was sent with the clock set right, its run went after the next one, and `bisect` named a `drift`.

**Cause.** The next recorder corrected the dead one's epoch by its own clock's error, which was another.

**Fix.** A recorder that has heard the nodes' time keeps the corrected epoch in its spool. For one that never did, the spool's file has an extended attribute that says how its clock stood to the machine's uptime. Within one boot the next recorder so knows by how much the clock was set, and the run gets its right place.

The claim still says that the run is undated. All of that log's counted runs must then [join by their values](short-overlap-of-two-writers-is-a-false-split.md), or the seam is `chain`.

**Test.** `TestARunKeepsItsPlaceThoughTheClockIsSetBeforeItsSpoolIsSent` and `TestARunThatNoClockDatesIsNotJoinedWhereItDoesNotFit` in `internal/capture/node`, and `TestTheSpoolKeepsWhatARecorderHasLearntOfItsClock` in `recorder`.

**Cost.** One system call at a recorder's start.

**What failed on the way.** At first the note went by the system's time and not the host's own, and the run no longer counted as undated. The find's script, which shifts `time.Now`, then got its false `drift` back.

**Residue.** After a reboot, on macOS, or on a file system with no extended attributes, nothing links the two clocks. A run at true time 10 by a clock 5 s fast, and one at 15 by a right clock, leave the same spool, and belong on either side of a run at 12. `TestNoSpoolTellsAFastClockFromALaterRunAfterAReboot` plays two such pasts. Such a run stays where its clock put it: the room is refused where the values don't join, and runs that begin with restores aren't compared.

**[Rule](../unheard-runs.md).** Such a run blames nobody, and reports and readers note that its order is unchecked: `TestAnUndatedRunInTheWrongPlaceBlamesNobodyAndIsNoted`.
