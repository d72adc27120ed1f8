# Two checks at one cut differ, and `bisect` agrees

Status: fixed

**Found by.** A model tester of the verdicts.

**How it showed.** A replica dropped an event but counted it in its version vector. Its last `check` and its peer's gave one cut and two states, and the answer was `agree` with that replica behind. If a third loaded its snapshot, the third was named for the skip.

**Cause.** The pass read a restore's cut, but a check's only after a gap. So the replica hadn't heard of the event.

**Fix.** A check's cut counts as a restore's does: an event that it claims and the log lacks is a hole, and a skip if the log never applies it.

**Test.** `TestACheckThatClaimsAnEventShowsItsSkip` in `internal/debug/verdict` fails without the fix. `TestACheckMayClaimAnEventThatIsYetToCome` guards the other side.

**Cost.** Each check's cut is decoded.

**What failed on the way.** A log's progress doesn't hold such a hole, so an `--until` time between the check and the late event named a skip. `scope.Late` is now told of them.
