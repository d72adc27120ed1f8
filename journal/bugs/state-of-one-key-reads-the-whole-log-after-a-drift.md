# After a drift and a hash-only check, `state --key` reads the whole lineage

Status: kept, as the cost of a fix

**Found by** a model tester of the fixes to exports.

**How it showed.** A key from just before the check took 2 s in a log of 1.2 million events, against 0.05 s before.

**Cause.** It is the price of the fix for [keys that a check disproves](state-and-diff-exit-0-on-keys-that-a-check-disproves.md): only the whole lineage shows whether events have found all that the check's hash did.

**Fix.** None. The answer is right, and `docs/commands.md` states the cost.

**Test.** None.

**Cost.** As above.

**What failed on the way.** Nothing.
