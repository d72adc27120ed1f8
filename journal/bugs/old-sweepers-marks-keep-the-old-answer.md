# An earlier release's marks kept answers that the next had mended

**Found by** a model tester of upgrades, in 3 of 4,835 rooms and on real processes.

**How it showed.** After the upgrade from v0.5, a swept room named no replica where an unswept copy did. The new sweeper also took the old one's place in the feeds, and so never looked at idle rooms in which v0.5 had overlooked a skip.

**Cause.** The marks' version stands for the rules too, and names a sweeper's place. The rules changed and it didn't, for [the second time](marks-of-the-old-rules-outlive-the-upgrade.md). The test from the first time held only that one release's marks unused.

**Fix.** It is 15, and every release now takes a new one.

**What else was weighed.** A digest of some rooms' answers would have missed a change that shows in 3 rooms of 4,835. A digest of the rules' source must be recorded at each release, which can be forgotten just as well, and every release has changed those files.

**Test.** `TestEachReleaseHasAVersionOfItsOwn` reads the changelog. From the moment that has a heading for a new release, it fails until the version is above the last one's.

**Cost.** Each upgrade sweeps each room again.
