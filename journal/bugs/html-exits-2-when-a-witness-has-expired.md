# `bisect --html` exits 2 once a third replica's record of the culprit has expired

Status: fixed

**Found by.** A model tester of the debugger.

**How it showed.** The verdict was right, but the page had no lanes, and the exit code was 2.

**Cause.** A swept room's report keeps positions that have expired since, and the scene read them.

**Fix.** A replica whose record has expired gets no lane, and no lane has a role for an expired record. Cases take their landmarks from the same code.

**Test.** `TestASceneLeavesOutAWitnessThatHasExpired` in `internal/cli`, for four kinds of split.

**Cost.** None known.
