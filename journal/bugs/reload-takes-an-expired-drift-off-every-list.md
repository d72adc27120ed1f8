# A reload takes an expired drift off every list

**Found by.** A model tester of the alerts.

**How it showed.** Both replicas loaded their own snapshots, with no `from`. The alert ended, though they still differed.

**Cause.** An expired split stayed listed only while a lineage in use was known to descend from each side. A restore with no provenance broke that descent.

**Fix.** A side also counts as in use while its replica is, unless the judge sees the split heal. That alone failed once the restores had expired too, so a difference from before the range that shows after the split counts as that split. Counting any such difference listed equal replicas as differing, which `TestRoomsThatAreSweptAsTheyExpire` caught.

**Test.** `TestAnExpiredSplitStaysListedThroughWhatProvesNothing`, seen to fail without the fix.

**Cost.** Such a room stays listed until its replicas are seen equal, or one leaves.
