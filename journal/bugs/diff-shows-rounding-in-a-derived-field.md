# `diff` shows a difference that rounding made in a derived field (open)

**Found by** a model tester of [the second fix](diff-shows-a-difference-that-rounding-made.md) to that rule, which brought it back.

**How it shows.** A healthy ledger has decimals of 16 digits, and no `--exact-decimals`. Its value has a small field that is made from the long one, such as `free = balance - held`. Each replica has an event that the other lacks. `diff` exits 1 with values that differ in their last digits, in 6 of 30 such rooms.

**Cause.** `project_digits.go` keeps the largest rounded input by the name of its field, so the balance's error excuses nothing in `free`.

**Why it is open.** No fix was tried. One bound for all fields refused these rooms, but let a timestamp hide a real difference beside it. A replay with the inputs' longer prints, as a verdict makes, could tell the two apart.

**Test.** `TestOpenBugDiffShowsNoDifferenceThatRoundingMadeInAnotherField` in `internal/cli` is expected to fail.
