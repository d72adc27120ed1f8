# Marks made by the old rules outlived the upgrade

**Found by.** The lead model, while it froze the formats.

**How it showed.** The new fixture's marks had eaa506e6's version, though the pass and the judge had changed. So what an old sweeper had wrongly found, or passed over, would have stood after the upgrade. No wrong answer was played.

**Cause.** No fix raised the version that stands for those rules.

**Fix.** It is 14.

**Test.** `TestMarksByTheRulesOfAnEarlierReleaseAreNotUsed`, which fails without the fix.

**Cost.** Each room is swept again once. Splits whose records have expired leave the list.
