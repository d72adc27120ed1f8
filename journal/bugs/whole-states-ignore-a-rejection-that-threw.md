# Whole states ignored a rejection that threw

**Found by** a model tester of this round's fixes.

**How it showed.** Beside an event that all replicas rejected, a drift was refused as `reducer`, and `replay` and `diff` exited 2 on a healthy room.

**Cause, fix and tests** are those of [two sales of the last item](two-sales-of-the-last-item-are-never-named.md). The tester's script passes with that fix.
