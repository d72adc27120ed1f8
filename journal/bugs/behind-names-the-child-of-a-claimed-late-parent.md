# `behind` names the child, if a restart's cut claims its late parent

Status: fixed

**Found by.** The project's own campaign.

**How it showed.** `first` was an event whose parent the replica lacked too.

**Cause.** A search of cuts takes an event that a restore claims for one from before it, and the earlier life has no record of it. The search for an event's ancestors had the same mistake.

**Fix.** Where the source lacks what the restore claims, both read the lineage's records from there.

**Test.** `TestBehindNamesALateParentThatARestartClaims` in `internal/cli`, and `TestPinnedLateParents` in `internal/lab/truth`, fail without the fix.

**Cost.** None known.
