# `agree` passes over an event that can't be replayed (open in part)

**Found by** a model tester of the Yjs package, on the real programs. A model developer then saw it in 1 of 800 random Redux rooms.

**How it shows.** A replica gets an event wrong, and a later write hides that before the two replicas next have the same events. Only replay can then show the fault. If that replay is unknown, and no peer applied the event to the same inputs, `bisect` agrees.

**Cause.** The pass keeps a record that replay finds wrong, and forgets one that it can't replay.

**Fixed: a whole state's first events.** If no snapshot precedes them, `agree/unreplayed.go` wants a peer's record with the same two hashes for each, or a replay from a peer's equal start. Otherwise the room is refused as `undecided`. `TestAWholeStatesEventThatNothingCanVouchForGetsNoAgreement` failed without that. It costs the `agree` of a healthy room whose logs begin with no snapshot and take events in different orders, until a `--since` passes the first snapshot. A log that begins with one reads nothing more.

**Open.**

- A keyed event on which the reducer breaks off after asking for a key that no record gives. `TestOpenBugAKeyedEventThatNothingCanVouchForGetsNoAgreement` is expected to fail.
- A whole state's events between expiry or a gap and the next snapshot. Refusing for those would refuse most such rooms once records expire, so the range should rather begin at that snapshot.

**Not tried.** The keyed case needs the pass to keep such records, in its marks and in the calm stream too. The packages' guesses make many replays unknown in healthy rooms, so the cost in answers must be measured first.
