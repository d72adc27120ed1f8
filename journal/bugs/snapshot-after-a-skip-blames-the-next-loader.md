# The loader of a snapshot with no cut was blamed

**Found by** a model tester of hosts. After one `Log.Skip`, the next healthy loader was named for a drift.

**Cause.** `Snapshot` returned an empty provenance, which `Restore` took for the empty cut.

**Fix.** The provenance says that the cut is unknown. Its restore is a gap, unless the host gives a cut.

**Test.** `TestTheRestoreOfASnapshotWithNoCutIsAGap`. The find's script passes. Three tests that wanted the empty text now want this provenance.

**Cost.** A host that drops the result on an error is as before.
