# In an outage, "Download the case" said that there is no culprit

**Found by:** a model tester of pages

**How it showed:** With two of three nodes down it gave 422.

**Cause:** Any verdict with no case was taken for one with no culprit.

**Fix:** A refusal keeps its reason: 503 for nodes out of reach, and otherwise 409.

**Test:** `TestARefusalsCaseKeepsItsReason` in `internal/debug/serve`.

**Cost:** None.
