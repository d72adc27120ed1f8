# `--check-fix` turned down a fix that uses a new key

**Found by** a model tester of plain use.

**How it showed.** A right fix with a tombstone under a new key got "this is no fix".

**Cause.** Each event got only the old records' keys. A repeat was also replayed on the old reducer's values.

**Fix.** A replay that goes beyond its keys is unknown. A repeat is tried on what the new reducer leaves, and is unknown if other events came between.

**Test.** `TestAFixThatUsesAnotherKeyIsUnknown` and `TestARepeatIsTriedOnWhatTheFixLeaves`. Both fail on eaa506e6. The tester's script passes.

**Cost and what is left.** Such a fix gets exit 2, not 0.
