# A swept room is refused at the edge of retention, and an unswept one agrees

Status: fixed

**Found by.** A model tester of the verdicts.

**How it showed.** If only the peer's record of a healed fault had expired, the swept room was refused as `expired`, and `--exhaustive` agreed.

**Cause.** Marks knew of the split, and it counted as expired only if the faulty record had.

**Fix.** It does if either side's record of the event has, and the answer then goes by what the retained records show.

**Test.** `TestAHealedFaultWhosePeersRecordHasExpiredHasOneAnswer` in `internal/debug/verdict`.

**Cost.** None known.

**What failed on the way.** The tester also saw rooms in which the marks give a culprit and the records alone give `expired`. Those were not traced.
