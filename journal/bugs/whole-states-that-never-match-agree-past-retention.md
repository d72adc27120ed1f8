# Whole states that were never compared got `agree` past retention

Status: fixed

**Found by** a model developer, in a file that [an export](export-without-the-reducer-agrees-where-its-source-refuses.md) had begun too late.

**How it showed.** Two logs of `whole` records had split before retention began. Each had an event in flight from there to its end, and neither had a snapshot left. Unswept, `bisect` agreed.

**Cause.** A whole state's hashes can be compared only at the same events. The logs had no such point, and replay couldn't construct one, which counted as no difference.

**Fix.** With no marks, `requireWholeStatesCompared` refuses unless each blind lineage in use shares a cut with another replica, or replay can bring it to one.

**Test.** `TestWholeStatesThatNeverMatchPastRetentionGetNoAgreement` in `internal/debug/verdict`.

**Cost.** A healthy room of that shape is refused too. An unswept `agree` on whole states that start blind reads the logs once more.

**What failed on the way.** Nothing. It isn't checked beside a log that began in a running room with no restore, whose cut may lack origins, nor where a sweeper has compared anything.
