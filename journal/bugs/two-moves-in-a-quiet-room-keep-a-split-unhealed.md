# Two idle moves kept a split unhealed

**Found by** a model tester of answers.

**How it showed.** After two moves with no event between them, an overwritten split stayed `healed: false`.

**Cause.** The log in the middle passed for one that was still in use.

**Fix.** The backstop in `internal/debug/backstop` makes `healed` null if all that run end in one state.

**Test.** `TestTwoMovesWithNoEventBetweenKeepNoSplitUnhealed`. It fails on eaa506e6. The tester's script passes.

**Cost and what is left.** The answer is `null` where `true` would be right.
