# `diff` missed a skip across a restart

**Found by** a model that compared `diff` with `state` on small rooms.

**How it showed.** A replica skipped a parent and restarted. `diff` said that no key differs, while `state` gave 2 and 3. `bisect --until` the restart said `agree`, and `--until` the record before it named the skip.

**Cause.** A log's cut keeps a missing parent as a hole, but a restore's cut either leaves it out or claims it. The peer was then brought to a cut without that parent, by replay, and so made equal.

**Fix.** `scope.Range.Reach` gives the events of a position: its cut, the holes that its lineage had at each snapshot, and their ancestors. `--until` and `diff` both use it.

**Wrong guess.** Adding only the holes that a restore leaves out wasn't enough. One that it claims hides its own ancestors, as seed 28 of the test showed.

**Tests.** `TestDiffAgreesWithStateOnBothSides`, seen to fail without the fix, and `TestUntilKeepsASkipThatARestartsCutLeavesOut`, whose room was seen to agree on the released program.
