# A Date beside a text like it split a healthy room

**Found by.** A model tester of recorders and packages.

**How it showed.** A healthy replica was named for `misapplied`.

**Cause.** The run with Dates for all such texts threw, and the run with none then counted as sure.

**Fix.** An answer for an event that met a Date is a guess unless both runs end alike, and neither throws. [Some throws count again](unused-date-refuses-an-order-split.md).

**Test.** "a date splits no healthy room, beside a text like it or in an order that no replica had", which failed without the fixes.

**Cost.** `disputed` in place of `misapplied`, where such an event also treats a text like a Date as a text.
