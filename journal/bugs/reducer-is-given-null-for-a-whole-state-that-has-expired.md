# The reducer was given no state at all

**Found by** a model tester of this round's fixes.

**How it showed.** With no retained snapshot, a split of whole states ended `bisect` with exit code 2.

**Cause.** The checker took a claim's unknown state for a known, empty one.

**Fix.** A whole value with no state is unknown to replay. Two payloads with two outcomes are then refused as `undecided`, which names the event.

**Test.** `TestTwoPayloadsOnAWholeStateWithNoSnapshotAreRefused`. It fails without the change. The tester's script passes.

**Cost and what is left.** Such a split gets no verdict, though a reducer that took `null` for empty gave one. To name `content` by the records alone was tried first, and was wrong in a specimen whose second payload was harmless.
