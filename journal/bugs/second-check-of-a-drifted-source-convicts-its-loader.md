# A drifted source's second check convicted its loader

**Found by** a model tester of answers.

**How it showed.** A page named the replica that had faithfully loaded a drifted snapshot.

**Cause.** The source's second check fitted its first, drift and all, and passed for proof that it had been sound.

**Fix.** A guessed source never convicts. Last of all, `holdToOwnRecords` takes a restored replica's name off a drift, unless its own records show the change, or its `from` names a source that is proved sound there.

**Test.** `TestTheSecondCheckOfADriftedSourceConvictsNoLoader`. It fails on eaa506e6. The tester's script passes.

**Cost and what is left.** A loader that really spoiled an unchecked snapshot is no longer named. Five tests that demanded such a name now demand none.
