# After a harmless skip, `own_hash` is never compared again

Status: open

**Found by** a model tester of the fixes to verdicts.

**How it showed.** A replica left out an event that changed nothing. Its own hashes later differed from its peer's, and `bisect` agreed.

**Cause.** By reading: `sameCuts` in `judge/owns.go` pairs hashes by the applied events, which never meet again, and a skip waives the last check.

**Fix.** None has been tried.

**Test.** `TestOpenBugOwnHashesAfterAHarmlessSkip` in `internal/debug/verdict`.

**Cost.** None.

**What failed on the way.** Nothing.
