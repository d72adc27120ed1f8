# An old cluster file missed the one node that still ran

**Found by:** a model tester of the operator's tools

**How it showed:** Rooms whose five candidates had all been retired were `unavailable` for good.

**Cause:** A poll went beyond the candidates only after most homes had answered.

**Fix:** A poll that has no word from a settled home asks every node, once the candidates have all answered or failed, or after a second. A write counts as saved on candidates only.

**Test:** `TestAnOldFileWorksThoughARoomsCandidatesHaveAllGone` in `internal/capture/node`.

**Cost:** Wider polls while a room's homes are down or filling.

**What failed on the way:** Nothing.
