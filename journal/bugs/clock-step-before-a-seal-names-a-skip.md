# A step of the clock before a seal named a skip

**Found by** a model tester of this round's fixes.

**How it showed.** A replica applied a child before its parent, its clock stepped 15 s, and its recorder died. After the seal it was named for a skip.

**Cause.** The rules for seals subtracted two of the writer's times.

**Fix.** They leave out the longest pause, as for live logs.

**Test.** The row "its clock stepped" of `TestALogThatIsSealedWithAYoungHoleHasSkippedNothing`. It fails without the fix. The tester's script passes. That test and `TestAYoungHoleAtASealIsUndecidedAfterAFailover` each aged a hole by just such a step. Those records must now be refused, and the hole ages over several.

**Cost and what is left.** A real skip with one later record before a seal is refused, unless a sweeper saw it last. A sealed log that inherited its hole from another, and `holeLasted` during a silence, still subtract two times.
