# A later event was named where a whole snapshot had expired

**Found by** a model tester of the debugger.

**Cause.** A record that no snapshot precedes is neither right nor wrong, so the one wrong record passed for the first.

**Fix.** A misapplied or content split between whole states that were already unequal is refused as `undecided`, if an event that both had applied since their last equal hash can't be replayed from either side's state.

**Test.** `TestAnEventThatNoSnapshotPrecedesMayBeTheEarlierSplit`, seen to fail without the fix.

**Cost.** One more premise in the gate. Other kinds of split don't pass through it, and it doesn't look behind a restore.
