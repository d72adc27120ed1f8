# For three Yjs faults, a report had only hashes (partly open)

**Status:** open for a value that others get in another form, such as a `Date`

**Found by:** a model tester of pages

**How it showed:** A stale load, a stored document that was changed before its first edit, and a `Date` each got the right culprit, and no paths.

**Cause:** A report sought a snapshot only within four records of the split, and replayed only events. A document with a `Date` doesn't survive encoding, so its replica saves no snapshot.

**Fix:** A check's or a restore's state is worked out through its lineage, and an opening's is sought among the peers' first records. For a `Date` nothing was tried: the writer's state is in no record, so the package would have to record the paths that the event wrote.

**Test:** `TestADriftOfAWholeStateHasPathsThoughItsRecordHasNoSnapshot` in `internal/cli`. For the `Date`, one in `integrations/yjs/test/verdicts.test.ts` is expected to fail.

**Cost:** Up to 32 more records read, for a drift at a log's opening.
