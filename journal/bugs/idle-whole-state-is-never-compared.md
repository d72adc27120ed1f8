# A whole state with no event was never compared

**Found by** a model tester of the Yjs package.

**How it showed.** Its only record was a check with a wrong hash. The room agreed, or two such checks gave exit 2.

**Cause.** The judge compares whole states only at events that both sides have.

**Fix.** Its hash is held against what a peer's first event found. A difference is refused as `earlier`.

**Test.** `TestAWholeStateWithOnlyACheckIsCompared`, seen to fail without the fix.
