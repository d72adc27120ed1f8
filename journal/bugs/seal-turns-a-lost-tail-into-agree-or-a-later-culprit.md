# Seal turns a lost tail into agree or a later culprit

**Found by** a model tester of the documented limits.

**How it showed.** After a seal, a room got `agree` or a later culprit over the lost tail.

**Cause.** A sealed log refused nothing if two other replicas remained.

**Fix.** A seal in the range is a gap, for `agree` and for a split whose ancestors the log lacks.

**Test.** `TestALogThatIsSealedWithAYoungHoleHasSkippedNothing`, which fails without the fix. The tester's script passes.

**Cost.** The bare question about a lost server's rooms is refused until the seal expires. See [the rule](../missing-runs.md).
