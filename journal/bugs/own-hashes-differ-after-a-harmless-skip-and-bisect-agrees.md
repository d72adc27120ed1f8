# After a harmless skip, `own_hash` is never compared again

Status: fixed

**Found by** a model tester of the fixes to verdicts.

**How it showed.** A replica left out an event that changed nothing. Its own hashes later differed from its peer's, and `bisect` agreed. A merge that changed nothing did the same.

**Cause.** Own hashes were paired by the applied events, which never meet again, and a skip waived the last check.

**Fix.** They are also paired by the events that were applied or skipped. The pass holds them back until it knows whether a hole is a skip. If the hole's event comes past the end of the range, or may yet come at a live end, a difference across it is treated as a late parent is. The last check is waived only where the two have heard of different events, or one began late.

**Test.** `TestOwnHashesAreComparedAfterAHarmlessSkip` and `TestOwnHashesAreComparedAfterAMergeThatChangedNothing` in `internal/debug/verdict` fail without the fix. `TestOwnHashesThatDifferByALateParentAreNoDrift` has the opposite case.

**Cost.** The marks' version is 9, so each room is swept again once. A lane keeps as many more own hashes as another has skipped events. An `own_hash` that counts events now gives a `drift` with no keys after a skip that changed no key, since the two hashes do differ for good.

**What failed on the way.** Nothing.
