# An upgrade leaves a silent registry (open)

**Found by** a model tester of the registry's fixes (X22).

**How it shows.** If the database has ever failed over, healthy rooms are refused once the last recorder of v0.6 has ended, until `seal --silent-for`.

**Cause,** by reading. [The timeline in the generation](failover-keeps-the-registrys-generation.md) makes the two releases name one table differently, and no new recorder reads under the old name.

**Tried.** Nothing was built. A new recorder can't tell whether the last failover came before the old recorders' rows, so it may not answer for them. The fix that caused this stays, since it ended a wrong answer.

**Test.** The script `changed-rolls/upgrade-leaves-a-silent-registry`, which `TestExpectedFailures` in `internal/lab/known` runs.

**Since then** [the timeline has left the name](registry-on-files-that-are-put-back-keeps-its-generation.md), so a failover no longer does this. A table whose file has changed still does. `TestOpenBugBothReleasesNameATableAlikeThatWasOnceRewritten` has replaced the script, which makes a failover.
