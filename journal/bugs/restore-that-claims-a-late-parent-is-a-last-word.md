# `bisect` exits 2 if a replica stops at the cut that another's restore claims

Status: fixed

**Found by.** A model fixer, with a model tester's generator of rooms.

**How it showed.** One replica's last hash lay at a cut that another's restore claimed, with no `except`, while a parent was late. The query failed with "could not be proved again".

**Cause.** The last check took the restore for a record at that cut, and compared the two hashes.

**Fix.** Hashes that differ count only if each lineage had applied those events by then.

**Test.** `TestARestoreThatClaimsALateParentIsNoLastWord` in `internal/cli` fails without the fix.

**Cost.** None known.
