# `splits --prefix` overlooked that prefix's sweeper

**Found by** a model tester of access and tenants (A30).

**How it showed.** It exited 3, with no sweeper at work.

**Cause.** Coverage was judged before the filter.

**Fix.** A survey also brings the narrower sweepers, and the filter counts those that cover it.

**Test.** `TestSweepersOfOverlappingPrefixesEachListAndPost`

**Cost.** A page of the survey has an optional field more.
