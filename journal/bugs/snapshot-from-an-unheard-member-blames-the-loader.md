# A snapshot from an unheard member blamed the loader

**Found by** a model tester of answers under load.

**How it showed.** A restore's `from` named a member with no log yet, and the loader was named for a drift.

**Cause.** A `from` with no log was replaced by the loader's own last position, and that didn't count as a guess.

**Fix.** A guessed source never convicts. Last of all, `holdToOwnRecords` takes a restored replica's name off a drift, unless its own records show the change, or its `from` names a source that is proved sound there.

**Test.** `TestASourceThatIsUnsentConvictsNoLoader`. It fails on eaa506e6. The tester's script passes.

**Cost and what is left.** A loader that really spoiled an unchecked snapshot is no longer named. Five tests that demanded such a name now demand none.
