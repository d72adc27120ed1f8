# A bound before a late parent that a restart claims exits 2

Status: open

**Found by.** A model tester of the fixes to verdicts and ranges.

**How it showed.** `--until`, a page and an export of a healthy room failed with "could not be proved again". The restore had no `except`. 9c810b3 named a false skip, so the error comes from [a fix](move-while-a-parent-is-late-blames-the-old-replica.md).

**Cause.** The skip is excused, but `checkLastWords` still takes the replica to hold the parent, and compares its key.

**Fix.** None was tried.

**Test.** `TestOpenBugABoundBeforeALateParentThatARestartClaims` in `internal/cli`, which is expected to fail.

**Cost.** None known.
