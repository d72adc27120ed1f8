# Expiry during a sweep discards the room's marks

Status: fixed

**Found by.** A model tester of the clients, as a lead.

**How it showed.** Under a retention of 20 s, about one room in five with a drift that had healed and expired came to be listed as differing, and was refused as `expired`, with no fault and no new record but plain events.

**Cause.** If retention moved on between a visit's head and one of its reads, the sweeper took that for the loss of records that its marks rest on, and began the room afresh. Only the marks knew that the running hashes differ by a drift that has healed.

**Fix.** Such a visit is first tried again from the stored marks, with a new head. They are discarded only if that is overtaken too.

**Test.** `TestASweepThatExpiryOvertakesKeepsItsMarks` in `internal/debug/verdict` lets retention move at each read in turn.

**Cost.** Where the marks are really of no use, one more visit fails before they are discarded. A sweeper that is overtaken twice in a row, or whose stored state is older than the retention, still loses them.

**What failed on the way.** The tester's rig refused 33 and 12 of 150 such rooms in two runs before the fix, and none in a third and shorter one. After it, it refused 0 and 4. Those four were first listed just after the sweeper restarted, probably since a room with few events isn't saved within 20 s.
