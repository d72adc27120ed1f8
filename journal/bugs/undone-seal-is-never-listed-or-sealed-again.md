# An undone seal is never listed again

**Found by** a model tester of the operator's tools.

**How it showed.** After a spare brought records past a seal, the room was refused and no log was listed as silent.

**Cause.** A room was reviewed only when a claim changed.

**Fix.** Rooms with sealed or silent runs are reviewed when the store's feed says that they changed.

**Test.** `TestASealThatASparesRecordsUndoIsListedAgain`. It failed without the fix, and the tester's script passes.

**Cost.** A busy room with a sealed run is read once a look.
