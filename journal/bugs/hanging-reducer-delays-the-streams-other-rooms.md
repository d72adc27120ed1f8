# A hanging reducer delays the stream's other rooms (open)

**Found by** a model tester of pages and alerts (Y9).

**How it shows.** While a command hangs on four rooms' events a second, two thirds of other rooms' splits are posted over 30 s late.

**Cause,** by reading. The stream waits 5 s for a batch of many rooms' replays, and then refers all of them to visits.

**Tried.** The stream waited 100 ms, and then left a batch to go on beside it. After 2.5 s the batch's rooms were tried apart, and only one that took 5 s more was referred. In the tester's script all 33 splits were then posted within 23 s, and 132 rooms were referred in place of 800. But [a busy reducer was taken for hung](busy-reducer-is-taken-for-hung.md), so that was undone. Another try must time a replay from when a copy takes it up.

**Test.** `TestOpenBugAReducerThatHangsInEveryPageCostsNoOtherRoomAVisitOrTime` is expected to fail.
