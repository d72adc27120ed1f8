# An unsorted hash hid a misapplied event

**Found by** a model tester of this round's fixes.

**How it showed.** A whole state was hashed as its plain JSON text. `bisect` agreed over a misapplied event in a busy room.

**Cause.** Other orders of fields always gave other hashes, so each failing replay was unknown.

**Fix.** If only the hash varies, the replay stands where the replica's state is shown to be sorted: the event before gives its hash from a sorted state, and makes no object with a new set of fields. To trust every replayed state was tried first, and dropped: a command's answers are sorted on their way in.

**Test.** `TestAHashThatGoesByTheOrderOfFieldsHidesNoMisappliedEvent` fails without the change. The tester's script passes.

**Cost and what is left.** An event that only moves a field passes for keeping the order, so the next may be blamed unless one of the tried orders gives its hash. Where the order is unknown, [the fault is still missed](unknown-order-of-fields-hides-a-misapplied-whole-state.md).
