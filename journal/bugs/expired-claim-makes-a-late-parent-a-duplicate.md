# A late parent is named as a `duplicate` once the restore that claims it has expired

Status: fixed

**Found by.** The project's own campaign.

**How it showed.** A replica restarted between an event and its parent, with a cut that had no `except`. Once that restore or its source had expired, the parent was named as a `duplicate`, or the room was refused as `expired`. A model fixer then saw the same false `duplicate`, mostly as a lead, where a gap hides the restore's source, or a check with such a cut follows a gap.

**Cause.** Two pasts leave these records: the snapshot lacked the event, or the replica had ignored it and then applied it again.

**Fix.** A premise of [the gate](../the-gate.md): a duplicate needs a record of its first application. With only a cut the answer is `expired` or `earlier`, and the duplicate is a suspect.

**Test.** `TestACutAloneProvesNoDuplicate` in `internal/debug/verdict` plays both pasts. `TestAnExpiredClaimMakesNoFalseDuplicate` in `internal/lab/truth` has the generated rooms.

**Cost.** A real repeat of an event whose first record has expired is refused: 57 of 2,220 generated splits past retention.
