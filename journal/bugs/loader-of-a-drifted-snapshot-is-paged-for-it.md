# The loader of a drifted snapshot was paged for it

**Found by** a model tester of the readers.

**How it showed.** A drifted replica moved, by a hash alone. Its heir's first listing check was posted as a second drift, of the heir.

**Cause.** What a listing check found was put on the life that showed it, though that life's hashes added up.

**Fix.** A guessed source never convicts. Last of all, `holdToOwnRecords` takes a restored replica's name off a drift, unless its own records show the change, or its `from` names a source that is proved sound there.

**Test.** `TestALoaderIsNotBlamedForTheDriftThatItsCheckLists`. It fails on eaa506e6. The tester's script passes.

**Cost and what is left.** The keys are not merged into the source's drift: the second drift only loses its name.
