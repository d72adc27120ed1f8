# A returning node made fresh records expire

**Found by.** A model tester of suspected faults.

**How it showed.** Records 11-20 reached one node alone, and expired there. They were given again and acknowledged
by the other two. When the first came back they read as expired.

**Cause.** A position counted as expired once any run had expired it, since the expired copy might have been a
fork.

**Fix.** `Log.preferSurvivors` compares the chain hash at the floor with that of a run which retains the position.
If they are equal, that run supplies the records. An opening doesn't declare the older run spent meanwhile.

**Test.** `TestAnExpiredCopyEndsNoOtherRunsRetention`. It failed before the fix, and the tester's script now
passes. `TestOneSideOfAForkDoesNotStartFromTheOthersCheckpoint` now wants an unforked log to begin where its last
copy does.

**Cost and what is left.** With no such proof the positions still expire with the first copy: where the records
differ, where the runs came by different gaps, and while the new run is shorter than the expired one.
`TestOpenBugAnExpiredCopyHidesAShorterOne` shows the last. It needs [expired ranges inside a
log](../a-log-expires-from-its-start.md).
