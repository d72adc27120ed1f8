# A lost line ends an expired split's alert

**Found by.** A model tester of the alerts.

**How it showed.** A lasting split expired, and one replica lost a line. The alert ended for good, though the next checks differed.

**Cause.** An expired split stayed listed only while a lineage in use was known to descend from each side. A gap broke that descent.

**Fix.** A side also counts as in use while its replica is, unless the judge sees the split heal.

**Test.** `TestAnExpiredSplitStaysListedThroughWhatProvesNothing`, seen to fail without the fix.

**Cost.** Such a room stays listed until its replicas are seen equal, or one leaves.
