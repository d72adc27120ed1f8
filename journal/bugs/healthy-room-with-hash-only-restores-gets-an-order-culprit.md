# A healthy room with hash-only restores gets an `order` culprit

Status: fixed

**Found by.** A model tester of the verdicts.

**How it showed.** Five commuting card moves, on two logs that opened with a hash at different cuts, were named as `order`.

**Cause.** A blind side takes the other's value for a key that it never shows. The two orders were replayed from that mix of two cuts, in which a card lay in two columns or none.

**Fix.** In a stretch of several keys such a value is unknown to the replay of orders. So is all that an event does when it writes to a key that it wasn't given.

**Test.** `TestMovesThatCommuteAgreeAfterRestoresAtOtherCuts` in `internal/debug/verdict`, which fails without the fix. `TestMovesThatCommuteNeverSplit` has 3,000 such rooms.

**Cost.** An `order` split that needs such a value is refused as `earlier`.
