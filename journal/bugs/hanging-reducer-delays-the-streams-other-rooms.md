# A hanging reducer delayed the stream's other rooms

**Found by** a model tester of pages and alerts (Y9).

**How it showed.** While a command hung on four rooms' events a second, two thirds of other rooms' splits were posted over 30 s late. About 800 rooms were referred to visits, for 132 on which it hung.

**Cause.** The stream waited 5 s for a batch of many rooms' replays, for each reducer in turn, and then referred all of those rooms.

**Fix.** It waits 100 ms, and then leaves the batch to go on beside it. After 2.5 s the batch's rooms are tried apart, and only one that takes 5 s more is referred. A batch that is left behind counts as lag. With 64 of those the stream waits again, so a reducer that is only slow still holds it back.

**Tests.** `TestAReducerThatHangsInEveryPageCostsNoOtherRoomAVisitOrTime`. In the tester's script all 33 splits were posted within 23 s, and just those 132 rooms were referred.

**Cost.** Up to 64 batches of about 1 MiB stay in memory. A command hangs once more on each such event. A reducer in the sweeper's own process can't be stopped, so that leaves one more goroutine.
