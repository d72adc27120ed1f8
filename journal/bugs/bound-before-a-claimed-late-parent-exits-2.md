# A bound before a late parent that a restart claims exits 2

Status: fixed

**Found by.** A model tester of the fixes to verdicts and ranges.

**How it showed.** `--until`, a page and an export of a healthy room failed with "could not be proved again". The restore had no `except`. 9c810b3 named a false skip, so the error comes from [a fix](move-while-a-parent-is-late-blames-the-old-replica.md).

**Cause.** Five searches for a late parent had grown up, and each reader used some of them. Only one read the records behind a cut that claims the parent. So the skip was excused, but `checkLastWords`, `diff` and `export` still took the replica never to apply it.

**Fix.** One search, `scope.Sequel`, serves them all. A snapshot lacks what its lineage has no record of, whatever its cut claims.

**Test.** `TestABoundBeforeALateParentThatARestartClaims` in `internal/cli` fails without the fix. `TestAParentIsLateOrSkippedHoweverItsReplicaGoesOn` asks in every way after 13 sequences of restarts and moves, with the parent and without. The find's script passes.

**Cost.** Where a restore's cut claims a real skip, `diff` and `export --until` read the rest of that replica's records for the event, as `bisect --until` did. An export keeps the rest of a log in which a claimed parent comes.
