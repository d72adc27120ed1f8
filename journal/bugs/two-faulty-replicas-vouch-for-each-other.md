# Two records with one fault vouch for each other, and a split room agrees

**Found by.** A model tester of the day's fixes.

**How it showed.** A bad build misapplied an event whose replay is only a guess, and a later write hid that. A sound replica had applied two concurrent events in the other order. If the bad build ran on two of three replicas, or on one that went back and applied the event again, `bisect` agreed.

**Cause.** [The rule for such events](agree-passes-over-an-event-that-cannot-be-replayed.md) cleared a record as soon as any lineage had the same step. That shows that those two didn't split, and nothing about a third.

**Fix.** The record is cleared only if every peer took that step, or if replay can judge one that did.

**Test.** `TestTwoRecordsWithOneFaultDoNotVouchForEachOther` in `internal/debug/verdict`. It failed without the fix, and the find's script now passes.

**Cost.** A healthy room is `undecided` if replay can't confirm a step that two replicas share, and a third took another. Its records can't be told from these.
