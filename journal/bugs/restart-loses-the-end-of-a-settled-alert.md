# A restart lost the end of a settled alert

**Found by** a model tester of the sweeper's fixes.

**How it showed.** Equal checks settled a split, and the sweeper restarted before its next repeat. The alert kept its hour's lease.

**Cause.** The next sweeper read a room's ledger only if the room listed something.

**Fix.** It also reads the ledger of each room whose withdrawn report is still on a Board.

**Test.** `TestTheNextSweeperSendsTheEndOfAnAlertWhoseRoomListsNothing`.

**Left.** Boards are in memory, so the end is still lost if all the room's nodes restart with the sweeper in those 30 seconds.
