# A resync after a bad payload gets the room refused

**Open. Found by** a model tester of [the fix that caused it](rejected-attempt-is-recorded-as-applied.md).

**How it shows.** b rejects a garbled copy of a's event, and resyncs from a before it applies anything else. The room is `undecided`, with that event as its suspect. A later split is not named either.

**Cause.** A rejection that a restore follows may have left its id free for another event.

**Tried.** Taking the id as spent if the restore's cut holds it. The tester's script then passed, but a healthy twin of its room was called split. There a and b both reject the event, a uses its id again, and b resyncs before the second event reaches it. a doesn't record its first attempt, so the records don't tell the two rooms apart.

The fix that caused this stays, since it ended a wrong answer. A whole fix needs a record that the id was used again. Only the event's origin knows that, and it is often a client that isn't recorded, so no mark in the package would do.

**To see it:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/debug/verdict -run 'TestAGarbledPayloadIsNamedThoughItsRejecterResyncs'`
