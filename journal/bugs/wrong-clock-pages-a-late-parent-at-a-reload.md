# A wrong clock paged a late parent at a reload

**Found by** a model tester of questions and alerts (A19).

**How it showed.** A healthy room was posted for a skip.

**Cause.** A close was aged by its last record's time.

**Fix.** On a cluster, a hole at a close gets its grace from when the sweeper first saw it.

**Test.** `TestAHoleAtACloseGetsItsGraceHoweverOldItsRecordsSeem`

**Cost.** A skip in a log that closed long ago is listed 10 s later.
