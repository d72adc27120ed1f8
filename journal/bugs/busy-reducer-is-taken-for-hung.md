# A busy reducer was taken for hung

**Found by** a model tester of the change that brought it, which no release has.

**How it showed.** With no fault, a reducer of 2 ms ran at 65% of its capacity. Of 1,200 rooms 7 stayed in the stream, and 19 of 20 splits weren't listed after 38 s.

**Cause.** The stream left late batches behind, and their wait for a copy of the reducer counted as their time. Each was then tried again room by room while its first try still ran, which doubled the work.

**Fix.** The change is undone: the stream waits for each batch again.

**Cost.** [A reducer that hangs delays other rooms](hanging-reducer-delays-the-streams-other-rooms.md), as before.

**Test.** `TestABusyReducerCostsNoRoomAVisit` in `internal/debug/sweep`.
