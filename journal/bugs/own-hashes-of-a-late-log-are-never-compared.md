# A late log agreed over unequal own hashes

**Found by** a model tester of answers.

**How it showed.** A log began in a running room. Two checks at one cut gave different own hashes, and the busy room got `agree`.

**Cause.** The pass paired own hashes by the events that a lane had read, and a late log lacks the first ones.

**Fix.** From its first stated cut on, a late lane's own hashes count that cut's events too (`pass/prelude.go`). Hashes that were once equal then give a `drift`, and ones that never were the refusal `earlier`. The backstop came first, but reads only the last 2,048 records.

**Test.** `TestALateLogDoesNotAgreeOverUnequalOwnHashes` and `TestALateLogWhoseOwnHashWasNeverEqualIsRefused`. Both fail with the backstop alone. The tester's script passes.

**Cost and what is left.** A late log whose checks give no cut has only the backstop.
