# An old session that was sent again ended a later run

**Found by** a model tester, as a lead.

**How it showed.** A session ends, and the next one's recorder is killed. The first session's lines are recorded again, with their `end`. That closed the log, and the room agreed over the unknown tail.

**Cause.** An end spoke for all earlier runs, also where its host had just given a position before theirs.

**Fix.** It ends no other run if its host's last position lies before the log's.

**Test.** `TestAnOldSessionThatIsSentAgainEndsNoLaterRun`, seen to fail without the fix.

**What failed on the way.** Readers can't apply that rule, since such a run stores no record.
