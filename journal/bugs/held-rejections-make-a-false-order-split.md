# Two held rejections make a false split of order

**Found by.** A model tester of the last fixes.

**How it showed.** Two replicas got a deposit, a withdrawal and the withdrawal's successor, in that order. One wrongly rejected the deposit, and so rightly rejected the withdrawal. The verdict was `order` at the withdrawal, not `misapplied` at the deposit. The tester saw a false `order` in 2 of 300 generated rooms.

**Cause.** By reading: the successor has the Node package record the second rejection, while the first is held until the close. No value has changed, so the first isn't marked as late, and its place passes for the real order.

**Fix.** [A rejection is recorded before the next record of its key](../rejections-in-order.md).

**Test.** "two rejections that wait for their records keep their order", which gave `split order u:1` without the fix.
