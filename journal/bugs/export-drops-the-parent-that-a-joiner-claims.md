# An export with `--until` names a skip if a joiner's cut claims a late parent

Status: fixed

**Found by.** A model fixer, with a model tester's generator of rooms.

**How it showed.** A replica joined from a snapshot that lacked a parent, with no `except`, and got it later. The room agreed up to the bound, and its export named the snapshot's source for a skip.

**Cause.** The export kept a log past the bound only for the holes in its own cut, which had none.

**Fix.** `Sequel.Holes` gives what the lineage has no record of.

**Test.** `TestAnExportKeepsTheParentThatAJoinerClaims` in `internal/cli` fails without the fix.

**Cost.** Such a file has the rest of that log.
