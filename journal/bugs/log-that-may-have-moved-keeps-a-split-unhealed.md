# A log that may have moved keeps a split from healing

Status: fixed

**Found by.** A model tester of verdicts.

**How it showed.** Resyncs spread a duplicate to every running replica, so all ended equal, and the report said `healed: false`. The room had no `from` and no `members` lines. cfadaba does the same.

**Cause.** A move was linked to another replica with the same state, so the old log passed for in use, and did differ. That follows the definition of "in use". But the link is picked by name, and with `from` the two pasts give `true` and `false`.

**Fix.** `healed` is `null` if a side is in use only by logs that may have moved, and no two that stay differ on its keys. A first version ignored own hashes, which can rule out the move.

**Test.** `TestALogThatMayHaveMovedDoesNotShowThatASplitLasts` in `internal/debug/verdict` plays both pasts, and fails without the fix.

**Cost.** None known.
