# A later skip or drift is named where a whole snapshot has expired

**Found by** the model that fixed [a wider bug](later-culprit-where-a-whole-snapshot-has-expired.md).

**How it shows.** Replicas record whole states. One misapplies an event that no kept snapshot precedes, and later skips an event or drifts. `bisect` names the later fault as the earliest split. A later repeat or order split was refused in the cases tried.

**Cause,** by reading. The refusal `undecided` for an event that can't be replayed doesn't cover these kinds.

**Fix.** The same doubt now bears on the rank of a skip, a drift and a repeat, if the event is among their ancestors. The later split is the refusal's lead.

**Test.** `TestNoLaterFaultIsNamedOverAnEventThatNoSnapshotPrecedes`, seen to fail without the fix.

**Cost.** In a busy room with no kept snapshot such a split is only a lead. It doesn't look behind a restore.
