# `bisect` agreed over an expired split, after a move

**Found by.** A model tester who checked a record of clients' requests under faults.

**How it showed.** Two live replicas whose records differed got `agree`, if one had joined after the other listed its members.

**Cause.** The joiner was in no other list, so it wasn't in use, and the older difference counted as healed.

**Fix.** A log that is open and vouched for is in use, whatever the lists say. An older difference counts unless it ended before the range.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "a live replica that no list has". It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Nothing.
