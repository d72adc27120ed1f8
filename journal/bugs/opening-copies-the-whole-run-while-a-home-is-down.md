# An opening copied a whole run while a home was down

**Found by** a model tester of the store. With two copies, one record waited 40 s behind a run of 100 MB.

**Cause.** Every record that only one answering node held was taken for unsaved.

**Fix.** A recorder closes a run only once all of it is saved, so a closed run isn't copied.

**Test.** `TestAnOpeningCopiesNoneOfAClosedRun`.

**Cost.** An unclosed run is still copied whole: a guess at how much was in flight could lose records.
