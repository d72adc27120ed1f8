# `record` promised for a writer that never waited

**Found by** a model that listed the manual's limits (B33).

**How it showed.** `record --registry` with no `open` lines counted as registered. While it was silent, rooms that its writer held could agree.

**Cause.** The promise came from the flag, and not from what the writer did.

**Fix.** `record` promises nothing before its first `open` line. A node never forgets a session's promise, so at the first log that begins without one it starts a new session, and never promises again.

**What no fix can do.** A writer that has opened every log so far, and first skips that while cut off from the nodes, can't tell them. The row that `record` then writes covers the log, unless the database is out of reach too. Then the nodes and the registry have just what they would if it had loaded nothing (`TestAWriterThatSkipsAnOpeningOutOfAllReachLeavesTwoPastsOfOneRoom`).

**Cost.** A server that has loaded no room yet bears on all rooms if it falls silent.

**Test.** `TestRecordCountsAsRegisteredOnlyWhileItsWriterOpensEveryLog`.
