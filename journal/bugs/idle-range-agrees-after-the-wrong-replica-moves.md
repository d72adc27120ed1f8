# `bisect --since --until` agreed on an idle range, if the wrong replica moved later

**Found by** a model tester of the core.

**How it showed.** `b` misapplied an event, the room idled, and an hour later `b` moved with its wrong state. Ten minutes in between got `agree`.

**Cause.** The latest `members` lines put `b` out of use, though they were written after the range, in which its successor had not begun.

**Fix.** A log's last state stays in use if it is loaded, and only by a compared replica past the range. A named replica that begins past the range puts in use the lineage that it loaded. See `verdict/measure_leavers.go`.

**Test.** `TestAStateThatMovesOutOfSightStaysInUse` in `internal/cli`.

**Cost.** None.

**What failed on the way.** A replica that leaves after the range with no successor is still out of use in it. A `members` line has no time, so that looks the same as leaving before it.
