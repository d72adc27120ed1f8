# A base that was declared twice hid a saved record

**Found by.** A model that read the code, as a lead.

**How it showed.** A recorder dies as a node takes its run's base. The next one doesn't hear that node, and finds the earlier run closed. Once the two claims merged, the run's first record was gone from the log, with no gap. The test declares the first base by hand: the kill itself wasn't played.

**Cause.** Claims merge to the greater `After`, and readers passed over records at or before it.

**Fix.** A run counts from no later than its first record that is held.

**Test.** `TestARunThatIsGivenTwoBasesLosesNoRecord`, which fails without the fix.

**Cost.** None known. By reading, such a run's positions move down by one once that record has expired.
