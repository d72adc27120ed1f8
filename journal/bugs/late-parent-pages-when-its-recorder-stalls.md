# A parent that is one second late pages on-call, if the replica's recorder stalls meanwhile

**Found by.** A model tester of the connectors' fixes.

**How it showed.** A parent that was a second late was posted as `skipped` when its recorder paused in that second.

**Cause.** A hole aged by the sweeper's clock alone.

**Fix.** After the grace the sweeper asks for a fresh head, and lists the hole once it has read as far as that. If the recorder is silent the room is listed as unexplained. The sweep that stands in for a failing reducer now keeps its state between tries, or a hole would never age there; that also lets it read past its first four seconds.

**Test.** `internal/debug/verdict/listing_test.go`, `TestAHoleLastsOnlyOnItsRecordersWord`; `TestASkipOnALiveReplicaIsListedThoughTheReducerFails` in `internal/debug/sweep`. It failed without the fix, and the find's script now passes.

**Cost.** One fresh head for each hole that lasts. A skip on a server that died is not posted until its log is sealed or continued, though its room is listed.

**What failed on the way.** Nothing.
