# After a healed drift, a joiner's spoilt load gets no row

**Found by.** A model tester of the sweeper.

**How it showed.** One replica drifted and was resynced. Later another joined with a stray key in its snapshot, and no `from`. `bisect` named that as `lasting`, and `splits` only said that the records don't show why they differ.

**Cause.** A later split that rests on a guess was listed only if it was proved to last. Behind healed splits, a verdict names the earliest that isn't proved to have healed.

**Fix.** The listing takes the verdict's rule.

**Test.** `TestASpoiltLoadAfterAHealedDriftIsListedAsItIsNamed` in `internal/debug/verdict`. It failed without the fix, and the find's script now passes.

**Cost.** None.

**A lead.** The tester saw two generated rooms with no row, though `bisect` said `healed: false`. Those weren't traced, and this fix can't be what they need.
