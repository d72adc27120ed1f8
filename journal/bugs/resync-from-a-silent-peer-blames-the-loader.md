# A resync from a silent peer blamed the loader

**Found by** a model tester of answers under load.

**How it showed.** A replica resynced, with no `from`, from a peer whose recorder was cut off. It was named for that peer's fault.

**Cause.** The restore was held against a guessed source, though the silent log could hold the real one.

**Fix.** A guessed source never convicts. Last of all, `holdToOwnRecords` takes a restored replica's name off a drift, unless its own records show the change, or its `from` names a source that is proved sound there.

**Test.** `TestASourceThatIsUnsentConvictsNoLoader`. It fails on eaa506e6. The tester's script passes.

**Cost and what is left.** A loader that really spoiled an unchecked snapshot is no longer named. Five tests that demanded such a name now demand none.
