# `agree` passed over an event that can't be replayed

**Found by** a model tester of the Yjs package, on the real programs. A model developer then saw it in 1 of 800 random Redux rooms.

**How it showed.** A replica gets an event wrong, and a later write hides that before the two replicas next have the same events. Only replay can then show the fault. If that replay was unknown, and no peer had applied the event to the same inputs, `bisect` agreed.

**Cause.** The pass kept a record that replay found wrong, and forgot one that it couldn't replay. So it did where both sides' replays failed for want of a key, since a fault that both share is no split.

**Fix.** One rule for keys and whole states, which replaced the one for a whole state's first events. An agreement needs each record to be reproduced, if need be with fetched keys, or to be wrong by a replay that lacked nothing, or to have the same step on [every peer](two-faulty-replicas-vouch-for-each-other.md). Otherwise the room is `undecided`, and the refusal names the record.

The pass keeps one span of positions for each replica, which holds all such records (`Tally.Unreplayed`). `agree/unreplayed.go` looks at that span again under the query's own reducer. So the marks grow by a few bytes a log, the answer doesn't depend on what else the span holds, and a room whose replays all succeed reads nothing more. The calm stream and the jumps already leave any record that isn't reproduced to the pass.

After expiry a whole state can't be replayed up to its next snapshot. The range of an agreement then begins there, and the report says so. A `--since` inside that stretch is refused.

**What else was weighed.** A list of the records would grow with the room. To refuse splits too, since such a record may hide an earlier one, would cost most pages in those rooms. A culprit is still a real split.

**Tests.** `TestAKeyedEventThatNothingCanVouchForGetsNoAgreement` and `TestAnAgreementOnAWholeStateBeginsAtItsFirstSnapshotSinceExpiry`, and "concurrent events that use Dates agree, unless a later write hides a fault" in the Node package.

**Cost.** The rule alone refused healthy Node rooms whose concurrent events call a `Date`'s methods, look into an object with no prototype or change one that two keys share: the reducer's guess was made on their JSON, and missed. [The package now records those fields](fetched-date-is-replayed-as-text.md), and guesses that equal objects were one. The guess then confirms the record. Rooms whose concurrent events call the methods of a class's instance stay refused.

In 300 random Redux rooms from seed 5001, none of the 132 sound ones whose events commute was `undecided`. Two others were, which weren't traced. In 17,379 generated rooms with Go reducers, no printed refusal came of this rule. No fleet was measured.
