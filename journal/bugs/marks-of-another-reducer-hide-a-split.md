# Marks of another reducer hide a split

Status: a stated limit

**Found by.** A model tester, from a limit that the docs stated.

**How it showed.** A room swept under `kv` agreed under another reducer, while `--exhaustive` named a healed `misapplied`. The replicas never differed at a match.

**Cause.** Records that the sweeper's reducer reproduced, and that ended equal, aren't replayed again. The contract says so, since otherwise each new build costs a pass over the whole room.

**Fix.** None is right in every past, and the find's script still shows it. In one past the replicas run the sweeper's reducer and nothing went wrong, so the swept `agree` is right and the unswept culprit is false. In the other they run the query's, and one got an event wrong. The records, the marks and both reducers are the same. To drop the marks would make the two answers alike, and wrong in the first past, which is the usual one: a deploy changes what an operation does, and every older room would list a false split. A report that rests on the work of a reducer with another name now says so.

**Test.** `TestTwoReducersLeaveTwoPastsOfOneRoom` has the two pasts. `TestAReportSaysThatItRestsOnAnotherReducersMarks` in `internal/debug/verdict` checks that note.

**The ruling.** `agree` stays, with its note. The twin test asserts that the replicas end equal in both pasts, and that the report says what it assumes.
