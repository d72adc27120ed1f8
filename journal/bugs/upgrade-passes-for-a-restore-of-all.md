# An upgrade from the first release passed for a restore of all nodes

**Found by.** CI.

**How it showed.** A healthy room was refused as `gap`, in 2 runs of 3 at worst.

**Cause.** Data with no owner and no note of its peers is set back as a precaution. When that happened on every node, the new rule for restores took them all for copies. By reading, an intact peer that had only just started didn't vouch for the map either.

**Fix.** That precaution begins no doubt, and any peer that has kept its generation vouches.

**Test.** `TestAnOldRecorderThatIsLeftRunningSpoolsRunsThatKeepTheirPlace`, which failed without the fix. The second part has no test.

**Cost.** Such data that really was restored on all nodes isn't noticed, as before.
