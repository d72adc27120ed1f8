# A gap after `--until` may hide a rollback into the range

**Open, and in part fixed. Found by** a model tester of bounds.

**How it shows.** `--until a:2` stands for a's events there. If b later goes back to an older snapshot and errs inside those events, the range has that split. If b's records of this are lost, the range agrees. The headline does name the positions that were compared, and the gap outside them.

**Cause.** No record can prove a later gap to lie outside such a range. Even one missing position may stand for a whole run.

**What is fixed.** The range agreed even if only the restore was lost, and the wrong event was saved. Now a later gap refuses `agree` if the record after it shows a rollback: it applies an event again, or is a check that lacks one. The readers and exports follow. That costs one read for each later gap, and refuses no room that had no rollback or repeat there. `TestAGapAfterUntilThatIsSeenToHoldARollbackIsNoAgreement` failed without it.

**What is left** is a rollback that leaves no trace: a restore follows the gap, or all of the catching up is lost too, or it lies past a silent or sealed end.

**Why no refusal ends that.** A log whose end is unknown has the same records with and without a rollback there, and `--until` before such an end must agree: it is the way to ask about a killed writer's room. Refusing for gaps alone takes ten lines. But then no range by position agrees in a room where two logs have gaps, as after any crash of a server with two replicas, and the refusal has no command that answers the rest.

**That was built again, and not kept.** With three lines in `gapThatGoesBack`, the open test and the contract's 60 cases pass. In packages `verdict`, `archive`, `inspect` and `ask` only the room with a plain later gap changes, from `agree` to `gap`. But the same false `agree` stays past a silent or a sealed end, and the contract's case `killed-producer` demands the first. A room would agree while its server is dead, and be refused for good once that is replaced. By reading, a refusal would also lose its range before the first of two gaps, after nine futile tries.

**What would.** End the range where each log first passes the cut, and give later lives to `--since`. An answer would then never change. But splits that `--until` names today would agree, and one between two replicas that both went back could no longer be named at its own position. That changes what a bound is for every reader and for exports, and wasn't built.

**What to do.** Bound the range by a time, or read what the report lists as missing outside it.

**Test.** `TestOpenBugAGapAfterUntilThatHidesARollbackIsNoAgreement`, expected to fail.
