# A split that left the list unposted was never posted

**Found by.** A model tester of the sweeper's fixes.

**How it showed.** The webhook failed for half a minute, in which a gap unsettled a listed skip.

**Cause.** Only a split that made way in a full list kept its post.

**Fix.** So does one that leaves a room which is unsettled or still differs, until it is withdrawn. Its alert then fires while the room differs.

**Test.** `TestASplitThatLeavesTheListUnpostedIsPostedUnlessWithdrawn`

**Cost.** Such a post has no keys, since its records may have expired.
