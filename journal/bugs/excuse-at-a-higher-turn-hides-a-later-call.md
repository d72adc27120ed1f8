# An old excuse on one node outranked a recorder's later calls to the others

Status: fixed, with a residue

**Found by** a model, by reading. It was a lead.

**How it showed.** One node alone had once excused a recorder, and so was two turns ahead. While that node was cut off, a seal excused the recorder on each. It came back to the other two, was cut off again and split a closed room, and `bisect` agreed.

**Cause.** Each node counts a recorder's turns itself, and the highest stands. Nodes compared them only for the absent, so a return to a node that was behind, or had missed the excuse, never outranked it.

**Fix.** A node also asks its peers when they last met each recorder that it has excused, and waits again for one that they have met since.

**Test.** `TestAnExcuseAtAHigherTurnDoesNotHideALaterCall` in `internal/capture/node`.

**Cost.** One more call to each peer every 5 s, for ten minutes after an heir or a seal.

**What failed on the way.** The excuse was first dated by the clock of the vouches, which a leap of the wall clock advances. A leap so brought a dead recorder back, in 2 of 1,500 simulated schedules (`TestALeapOfANodesClockBringsNoExcusedRecorderBack`).

**Residue.** Until the node that has the excuse reaches the recorder or a peer that has met it, the operator's word that it is gone for good stands.
