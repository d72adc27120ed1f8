# A dead third replica refuses a named pair

**Found by.** A model tester of this round's fixes, one of which caused it.

**How it showed.** Recording began in a running room, with c one event behind. Its recorder vouched for 12 s more, and was killed. `bisect ROOM a b` was refused as `unflushed`.

**Cause.** `noteHiders` goes by cuts alone to say which log may have made a snapshot with no `from`, and not by whether it was vouched for since.

**Open.** No fix was tried, for lack of time: a head doesn't say when a log was last vouched for. The rule stays, since the bug that it mends is a false `agree`.

**Test.** `TestALogThatWasVouchedForSinceASnapshotIsNotItsSource`, which is expected to fail.
