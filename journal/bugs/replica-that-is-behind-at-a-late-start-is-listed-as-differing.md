# A replica that was only behind was listed as differing

**Found by** a model tester of questions and alerts.

**How it showed.** Capture began while one replica had an event that the other lacked. The sweeper paged for a difference.

**Cause.** Two values were compared though an event with no record, and so with unknown keys, was on one side alone.

**Fix.** The listing compares no values until each side has heard of all the events from before the other's log.

**Test.** `TestALateLogThatIsOnlyBehindShowsNoDifference`. It fails without the change. The tester's script passes.

**Cost and what is left.** A real difference in such a room is listed only from then on. A check with a cut brings that about.
