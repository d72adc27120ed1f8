# A seal drops a snapshot's `from`

**Found by** a model tester of verdicts.

**How it showed.** A cut-off server stored a snapshot and died, and another replica loaded that. Once the log was sealed, two hashes or a named pair agreed over its lost records, unless a sweeper had stored the link before. It took automatic positions.

**Cause.** A provenance past the end of a sealed run got no place. So the restore passed for one with no `from`, and was linked to a peer with the same state.

**Fix.** In a log's last run that place is just past its end, as before the seal. Once another run follows there is none, since a seal takes no position. A question that leaves the maker out is then refused as `gap`, if the snapshot has all that the maker had at a seal.

Such a `from` also refused every later `--since`, as it did with given positions. A `--since` after the load is now answered, or refused as `earlier` if the snapshot differed. `TestBounds` had pinned the `gap`, and now has both of those, also in an export.

**Test.** `TestARecordThatASealCutOffLiesPastItsLogsEnd` in `internal/cluster/succession`, and `TestASnapshotFromBehindASealIsNoPeersCopy` and `TestASincePastASnapshotFromBehindASealIsAnswered` in `internal/debug/verdict`. The first two failed without the fix, and the third's questions were all refused. The script passes.

**Cost.** Pages whose lineage has such a load are refused until it expires, or take a `--since`, as they already were in a swept room.
