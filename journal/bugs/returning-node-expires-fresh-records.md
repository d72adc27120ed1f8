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

**A shorter copy** has no such proof. It was hidden because the node expired its records as soon as it heard a
quorum, before repair had brought it the new run. Now it first copies from its peers, so the old records wait for
the new ones, as for a late tail. `TestAReturningNodeExpiresNothingThatHidesAShorterCopy` was written for that, but
[now passes without it](../second-reading-of-replaced-checks.md#lent-holes-rounded-loads-classes-and-a-returning-node).

**Cost and what is left.** The old run stays for up to one more retention. A node that is back expires nothing until
it has copied, or for an hour. One whose disk is full can't wait. Where the records differ, the log is forked, and
those positions expire with the first copy.
