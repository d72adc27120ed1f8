# A dead third replica refuses a named pair

**Found by.** A model tester of this round's fixes, one of which caused it.

**How it showed.** Recording began in a running room, with c one event behind. Its recorder vouched for 12 s more, and was killed. `bisect ROOM a b` was refused as `unflushed`.

**Cause.** `noteHiders` went by cuts alone to say which log may have made a snapshot with no `from`, and not by whether it was vouched for since.

**Fix.** A silent log is no source if its recorder is still on the roll, and the whole roll has vouched since the snapshot was loaded. The load's time allows for its writer's clock.

**Test.** `TestALogThatWasVouchedForSinceASnapshotIsNotItsSource`, which failed without the fix, and the tester's script.

**What is left,** by reading. An older silence of another recorder still refuses, and so does an export.
