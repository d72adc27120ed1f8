# A repeat from before capture was blamed on the healthy peer

**Found by** a model tester of the verdict.

**How it showed.** Two whole states had an event before their logs began, with no restore. One applied it again, and the other was named for having `skipped` it.

**Cause.** Equal first hashes passed for proof that neither log began with the event. Both may have.

**Fix.** They prove nothing if the other side's record may be a duplicate: its log has no opening restore, the event follows none of its records, and its first snapshot isn't plainly empty. This room is refused as `earlier`.

**Test.** `TestARepeatFromBeforeTheLogsOfWholeStatesIsNoSkipOfThePeer`, which failed before. It also has a real skip from `{}`, which is still named. The tester's script passes.

**Cost.** With no opening restore, a real skip of a whole state's first event is only a suspect, unless the first snapshot is `{}`, `[]`, `""`, `null` or `0`.
