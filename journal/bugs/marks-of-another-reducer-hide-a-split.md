# Marks of another reducer hide a split

Status: open

**Found by.** A model tester, from a limit that the docs stated.

**How it showed.** A room swept under `kv` agreed under another reducer, while `--exhaustive` named a healed `misapplied`. The replicas never differed at a match.

**Cause.** Records that the sweeper's reducer reproduced, and that ended equal, aren't replayed again. The contract says so, since otherwise each new build costs a pass over the whole room.

**Fix.** None, and the find's script still shows it. A report that rests on the work of a reducer with another name now says so.

**Test.** `TestAReportSaysThatItRestsOnAnotherReducersMarks` in `internal/debug/verdict` checks that note. `TestOpenBugMarksOfAnotherReducerChangeNoAnswer` shows the bug.
