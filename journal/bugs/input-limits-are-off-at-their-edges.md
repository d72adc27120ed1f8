# Three of the input's limits were off at their edges

**Found by:** a model tester who followed up leads in capture

**How it showed:** A line a byte past the limit was taken, while `cat`'s form of the longest one and the exponent 10^18 were refused.

**Cause:** The limit was the buffer's size, with room for a CR. The exponent was checked as the place of the decimal point, which is one more.

**Fix:** The line's own length is checked, without the `hash` and `captured` that `cat` adds, and so is the exponent itself.

**Test:** `TestLimitsHoldAtTheirEdges` in `internal/format/lines`.

**Cost:** None. A line at the limit whose canonical form is longer, as with `1e20`, still can't be recorded again from `cat`.

**What failed on the way:** Nothing.
