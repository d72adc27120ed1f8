# A tenant's broken sweeper took splits off the list

**Found by** a model tester of access and tenants (A31).

**How it showed.** Six `order` splits were found, and one was listed.

**Cause.** A board had one notice for each room, and the last writer won.

**Fix.** It has one for each prefix, and a survey joins them.

**Test.** `TestSweepersOfOverlappingPrefixesEachListAndPost`

**Cost.** A page of the survey has an optional field more.
