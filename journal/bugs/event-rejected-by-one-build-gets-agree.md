# An event that one build rejected left a split room that got `agree`

**Found by** a model tester of hosts. The closed replica passed for one that was behind.

**Cause.** A regression: a rejected event was never recorded, so one dropped for good looked like one in flight.

**Fix.** It is held back, and recorded as an event that changed nothing at a descendant, a snapshot or a close. The record gives only those of its keys that have not changed since.

**Test.** "an event that one replica rejects for good is a split" fails without the fix.

**Cost and what is left.** Until then the replica counts as behind, also if its server dies. A part of [the older bug](rejected-attempt-is-recorded-as-applied.md) is open again.
