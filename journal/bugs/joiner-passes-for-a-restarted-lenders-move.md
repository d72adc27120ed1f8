# A joiner passes for the move of a lender that restarts (open)

**Found by** a model tester of the last fixes.

**How it shows.** A replica lacks an event for 12 s, and lends its snapshot. A new member then loads its last snapshot and gets the event, while the lender restarts from a peer's state. The skip is blamed on the first loader.

**Cause.** `scope/delay.go` takes the new member for the lender's move, though the lender is back at once and both are listed. So its hole passes for a late parent.

**What was tried.** This is what is left of [a skip that moved to its loader](rollback-moves-a-skip-to-its-loader.md). Before 49c3084f this room was `undecided`, but so was one whose lender had really moved, and whose name was used again. The members' lists could part the two, and that is untried.

**Test.** `TestAJoinerThatFillsAnOldHoleLeavesTheSkipWithItsLender` in `internal/debug/verdict`, which is expected to fail.
