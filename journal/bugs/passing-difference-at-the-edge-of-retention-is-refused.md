# A passing difference at the edge of retention is refused

Status: open

**Found by.** The judge of real states, in `a_healthy_board` 13000009.

**How it showed.** A healthy room was refused as `expired`. A card had copied its list's name on one replica, and the other had yet to get the rename. The next move made them equal.

**Cause.** The event depends on a key that it doesn't list, so the key's match is no true one. With all records such a difference is dropped once it goes away. Here that event has expired on one side, so it looks like an older split that healed inside the range.

**Fix.** None has been tried. An expired `misapplied` on that card should leave the same records, and is rightly refused, but no test has the two pasts. The refusal ends when the healing move expires too.

**Test.** `TestOpenBugAHealthyBoardAgreesAtTheEdgeOfRetention` in `internal/lab/truth`.

**Cost.** None.
