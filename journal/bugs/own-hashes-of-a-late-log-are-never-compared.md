# A late log agreed over unequal own hashes

**Found by** a model tester of answers.

**How it showed.** A log began in a running room. Two checks at one cut gave different own hashes, and the busy room got `agree`.

**Cause.** The pass pairs own hashes by the events that a lane has read, and a late log lacks the first ones.

**Fix.** The backstop in `internal/debug/backstop` compares stated hashes by their cuts, and refuses `agree` as `undecided`.

**Test.** `TestALateLogDoesNotAgreeOverUnequalOwnHashes`. It fails on eaa506e6. The tester's script passes.

**Cost and what is left.** The pairing itself is not mended. So the drift is not named, and a difference that shows only before the last 2,048 records is still missed.
