# `rebuild --since` took a spoilt load after that time as sound

**Found by:** a model tester of the mending commands

**How it showed:** The room was idle at the bound, and its next record was the bad build's restore.

**Cause:** It began after the first life's restore, also where that lay in the range.

**Fix:** It begins at that restore's source. See [where a rebuild may begin](../where-a-rebuild-may-begin.md).

**Test:** `TestRebuild` in `internal/cli`.

**Cost:** None that was measured.
