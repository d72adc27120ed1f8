# An unknown order of fields hides a misapplied event (open)

**Found by** a model tester of this round's fixes.

**How it showed.** It is what is left of [the unsorted hash](unsorted-hash-hides-a-misapplied-whole-state.md). `bisect` agrees in a busy room if the misapplied event directly follows a snapshot or a new field, or if the fields aren't in sorted order.

**Cause.** The replay is rightly unknown, and nothing keeps `agree` from resting on that.

**Fix.** None yet. To refuse on each such replay would refuse the healthy rooms of these products too. Snapshots and answers would have to keep their order.

**Test.** `TestNoAgreementRestsOnAnUnknownOrderOfFields`, which is expected to fail.

**Cost and what is left.** A hash of sorted fields avoids it.
