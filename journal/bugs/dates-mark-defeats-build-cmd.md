# The mark of dates defeated `--build-cmd`

**Found by** a model tester of the fixes. [An earlier fix](iso-text-refuses-a-misapplied-event.md) caused it.

**How it showed.** An event of build `v1 (with dates)` was replayed by the default reducer, and the healthy replica was blamed.

**Cause.** No Go code knew the mark.

**Fix.** A record's build leaves the Node package's marks out, for `--build-cmd`, reports, groups and filters alike. Only the reducer is given them.

**Test.** `TestAMarkOfDatesIsNoPartOfABuild`. The tester's script passes.
