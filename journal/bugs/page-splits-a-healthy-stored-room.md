# A page split a healthy room that began stored

**Found by** a model tester of the fixes to verdicts.

**Cause.** Two hashes were taken to show that a loader differs from its source, though one may only be behind.

**Fix.** A page is refused like any other query.

**Test.** `TestALoaderShowsNoDriftOfASourceThatBeganStored`.
