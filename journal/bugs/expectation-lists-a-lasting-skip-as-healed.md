# Under an expectation, a lasting skip or duplicate was listed as healed

**Found by** a model tester of that day's changes. No release had it.

**How it showed.** A build was expected to differ at a count, and didn't. Its replica skipped an event on that count. The row said `HEALED yes`, and `splits --unhealed` left it out.

**Cause.** [The fix for overwritten faults](overwritten-fault-lasts-under-an-expectation.md) asked only where the keys still differ, and not whether the fault's own damage lay there.

**Fix.** A split heals so only if each split of its incident is excused, or is two builds' outcomes of one event, within the expectation's time, which also differed outside the expected paths. A skip, a duplicate or a drift that no expectation excuses never does.

**Test.** `TestASkipOrDuplicateAtAnExpectedPathLasts`.

**Cost.** An overwritten skip, duplicate or drift lasts for as long as its key differs at an expected path, as in the last release.
