# A kept report called a healed split today's difference

**Found by** a model reader of the code, with no script.

**How it showed.** A case's lasting split kept that title months later.

**Cause.** Only the culprit's healing was brought up to date.

**Fix.** The other split's healing is unknown in a recalled report.

**Test.** `TestAKeptReportCallsNoOtherSplitLasting`

**Cost.** None.
