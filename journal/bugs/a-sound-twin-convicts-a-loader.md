# A sound snapshot from the same position convicted a loader

Status: fixed

**Found by** [the short rooms](../short-rooms.md), and left open by [the second reading](../second-reading.md).

**How it showed.** A replica gave two snapshots at one position, with no `check`, and drifted between them. The report named the replica that had faithfully loaded the second.

**Cause.** The sound snapshot was taken to clear the source. A position has one record, but may have had several states.

| Option | Outcome |
| --- | --- |
| Keep the name, with a second reading `source_drift` | Built first. `replica` still named one that may be innocent, which is all that a script reads, and the campaign's judge needed an allowance for it. Two readings are for a sure event, and a drift has none. |
| Name no replica | Chosen. It deletes the reading and the allowance. The drift, its keys and its place are still given. |

**The rule.** Only a sound snapshot from a later position clears a source. A `check` at the snapshot, or the source's next record of the key, still names the loader.

**Tests.** `TestASoundSnapshotFromTheSamePositionConvictsNoLoader` in `internal/debug/verdict` plays both pasts, with equal records. `TestASoundTwinConvictsNoLoader` in `internal/lab/truth` holds the judge to the same.
