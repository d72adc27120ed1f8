# A whole state passed over a misapplied late parent

**Found by** a model tester of this round's fixes.

**How it showed.** A replica misapplied an event, and then its parent, which came late. The first was named as the earliest.

**Cause.** Replay loses a whole state at a misapplied event, so the parent's replay was unknown, and passed for sound.

**Fix.** The doubt about ancestors that can't be replayed now covers those that come after a misapplied event. The room is refused as `undecided`.

**Test.** `TestNoEventIsTheEarliestBeforeALateParentThatReplayHasLost`, seen to fail without the fix. The tester's script passes.

**Cost.** It is refused too if the parent was applied rightly, unless a snapshot lies between the two.
