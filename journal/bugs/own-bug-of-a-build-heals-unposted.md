# A new build's own bug paged nobody if it healed behind an expected split

**Found by:** a model tester who had only the docs, with a shop under Redux Toolkit

**How it showed:** The sweepers had each build's reducer, as the docs advise. The new build's bug lay in an event that read a value with the new field. If a later write hid the damage before the next listing, nothing was posted.

**Cause:** Two records that differed by more than was expected made a suspect only if the reducer didn't give one. The tests' faults were all outside the reducer. A real one is in it, so each build gave its own record.

**Fix:** Two builds that found the same but for the expected paths, and left otherwise, make a suspect too. As first written that paged for an ignored repeat whose replay is unknown, so a record that changed nothing must also be reproduced.

**Test:** `TestABugOfTheNewBuildItselfPagesBehindAnExpectedSplit` in `internal/debug/sweep`, and `TestAnIgnoredRepeatIsNoDisputeOfBuilds`. Each failed before its fix.
