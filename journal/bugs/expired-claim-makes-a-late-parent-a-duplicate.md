# A late parent is named as a `duplicate` once the restore that claims it has expired

Status: open

**Found by.** The project's own campaign.

**How it showed.** A replica restarted between an event and its parent, with a cut that had no `except`. Once that restore or its source had expired, the parent was named as a `duplicate`, or the room was refused as `expired`. A model fixer then saw the same false `duplicate`, mostly as a lead, where a gap hides the restore's source, or a check with such a cut follows a gap.

**Cause.** Two pasts leave these records: the snapshot lacked the event, or the replica had ignored it and then applied it again.

**Fix.** None. No verdict is right for both pasts, as `TestTwinsOfAnExpiredRestartThatClaimsALateParent` in `internal/lab/truth` shows. A refusal would be, so the false `duplicate` could go, at the price of the real ones that look like it. A restore that lists its holes in `except` isn't affected.

**Test.** `TestOpenBugAnExpiredClaimMakesALateParentADuplicate` in `internal/cli` and `TestOpenBugAnExpiredClaimMakesNoFalseDuplicate` in `internal/lab/truth`, which are expected to fail.

**Cost.** None known.
