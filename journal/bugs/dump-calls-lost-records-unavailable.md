# `dump` called lost records unavailable

**Found by:** a model tester who followed up leads in capture

**How it showed:** With every node up it printed "lacks 11-20 (unavailable)".

**Cause:** It wasn't told whether every node had answered, and assumed not.

**Fix:** `Client.Copies` says so.

**Test:** `TestDumpCallsAHoleAGapOnlyIfEveryNodeHasAnswered` in `internal/cli`.

**Cost:** None.

**What failed on the way:** Nothing.
