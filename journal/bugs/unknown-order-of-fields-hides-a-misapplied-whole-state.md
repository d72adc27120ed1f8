# An unknown order of fields hides a misapplied event

**Found by** a model tester of this round's fixes.

**How it showed.** It is what is left of [the unsorted hash](unsorted-hash-hides-a-misapplied-whole-state.md). `bisect` agrees in a busy room if the misapplied event directly follows a snapshot or a new field, or if the fields aren't in sorted order.

**Cause.** The replay is rightly unknown, and nothing keeps `agree` from resting on that.

**Fix.** An unknown replay is neither a conviction nor an agreement. Whole states whose last events cross are refused as `undecided` unless replay brings both to the same events. And a command's answer keeps its order of fields, so only a snapshot or a payload leaves that unknown.

**Test.** `TestNoAgreementRestsOnAnUnknownOrderOfFields`, which was expected to fail before.

**Cost.** A healthy busy room is refused until it is level, if it has no kept snapshot, or its hash goes by an order that its snapshot lost.
