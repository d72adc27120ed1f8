# After one answer of 413, every later group is posted split by split

Status: fixed

**Found by.** A model tester of the sweeper's fixes.

**How it showed.** 200 posts came within a second, long after the receiver was put right.

**Cause.** [A fix](a-large-group-is-never-posted.md) kept one size for the sweeper's life.

**Fix.** The size belongs to the splits of the post that was refused.

**Test.** `TestAGroupThatIsTooLargeForItsReceiverIsPostedInParts` in `internal/debug/sweep`.

**Cost.** Each large group finds the size anew.
