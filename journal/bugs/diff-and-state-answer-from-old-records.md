# `diff` and `state` answered from old records of a shed or silent log

**Found by:** a model tester of overload

**How it showed:** Past capacity, `diff` said that no key differs, 15 s after a split whose records waited in the spools.

**Cause:** With no bound neither asked for a flush, and a silent log's tail was left out of what is missing.

**Fix:** `compare`, `verify`, `diff`, `state` and `rebuild` take what is missing from `verdict.Cover`, which is a verdict's own flush, measure and roll call with no pass. `inspect.ListAll` is gone. See [one gate for the readers](../one-gate-for-the-readers.md). `cat`, `replay` and `history` ask a silent log's recorder too.

**Test:** `TestReadersHaveAShedRoomSavedOrRefuse` and `TestReadersRefuseBesideASilentLogUntilItsSealLiesBeforeTheRange` in `internal/capture/node`.

**Cost:** A flush and a roll call for each. `diff` exits 3 where it finds no difference and either log has a gap, also one that a check follows.
