# Any `--until` revived a wrong replica that had been replaced

Status: fixed

**Found by** a model tester of the fixes to verdicts and ranges.

**How it showed.** An idle room's wrong replica was replaced. Any `--until`, however late, called the split lasting, and with `--since` it was refused as `earlier`. With no bound it had healed.

**Cause.** [A fix](idle-range-agrees-after-the-wrong-replica-leaves.md) kept every dropped replica in use that had all the range's events.

**Fix.** It isn't kept if no log goes on past the range, or if a replica has begun in the range that it never listed, and that doesn't list it.

**Test.** `TestALaterBoundRevivesNoReplicaThatHasLeft` in `internal/cli`.

**Cost.** If a room has no record past the bound, a replica that was dropped after the bound counts as gone before it. The records are the same.

**What failed on the way.** Nothing.
