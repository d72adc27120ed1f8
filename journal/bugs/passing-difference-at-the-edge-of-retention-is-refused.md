# A passing difference at the edge of retention is refused

Status: a stated limit

**Found by.** The judge of real states, in `a_healthy_board` 13000009.

**How it showed.** A healthy room was refused as `expired`. A card had copied its list's name on one replica, and the other had yet to get the rename. The next move made them equal.

**Cause.** The event depends on a key that it doesn't list, so the key's match is no true one. With all records such a difference is dropped once it goes away. Here that event has expired on one side, so it looks like an older split that healed inside the range.

**Fix.** None is possible: an expired `misapplied` on that card leaves the same records. The refusal says that the replicas "aren't known to be equal", which is true of both pasts. It ends when the healing move expires too.

**Test.** `TestAPassingDifferenceAtTheEdgeOfRetentionHasATwinWithAFault` in `internal/debug/verdict`.

**Cost.** None.
