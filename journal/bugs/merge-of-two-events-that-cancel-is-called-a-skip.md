# A merge of events that cancel was called a skip

**Found by** a model tester of answers.

**How it showed.** A healthy replica merged a like and an unlike by a restore, and was named for skipping one.

**Cause.** A restore with an unchanged hash was linked to its own log, and the events that it added became holes.

**Fix.** A skip that only a loaded snapshot shows is refused as `undecided`.

**Test.** `TestAMergeOfEventsThatCancelNamesNoSkip`. It fails on eaa506e6. The tester's script passes.

**Cost and what is left.** The healthy room is refused, and doesn't agree.
