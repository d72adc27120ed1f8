# After two moves, a replica that left with a late parent is named for `skipped`

Status: fixed

**Found by.** A model tester of the fixes to verdicts.

**How it showed.** Two replicas moved in an idle room, one with a late parent that its heir applied. `bisect` and the sweeper named it until the next event.

**Cause.** The other departed log had gone as far as the live ones, so its old `members` line kept the first in use.

**Fix.** A line doesn't count if its log has ended, a restore goes on from there, and a log that has gone as far and hasn't moved no longer lists it.

**Test.** `TestTheLineOfAReplicaThatHasMovedKeepsNoOtherInUse` in `internal/cli` fails without the fix. The find's script passes.

**Cost.** None known.
