# Unequal exact decimals agreed if both looked like prints of one double

**Found by** the generated rooms of [printed doubles](../printed-doubles.md) (B27).

**How it showed.** One decimal of 17 digits in 50 looks like a print of its nearest double, and was stored as that. Two replicas that held two such numbers agreed.

**Cause.** A run had no way to say that its numbers aren't doubles.

**Fix.** `record --exact-decimals` and `Options.ExactDecimals` say so in a mark on each record. Nothing is then rounded: not its values, its hashes, or the reducer's answers about it. The mark survives exports, and `cat` into `record`.

A model tester of this fix found that a line which was sent again with the flag turned on was a conflict (X9). It is now compared without the mark too: `TestAPositionMayBeSentAgainOnceDecimalsAreSaidToBeExact`.

**Cost.** 16 bytes a record before compression. A run that doesn't say is still read as having doubles, since `0.1` and `0.10000000000000001` must agree for those that do.

**Test.** `TestExactDecimalsThatLookLikeOneDoubleDiffer` in `internal/cli`.
