# A log that began in a running room was misread

**Found by.** A model tester of the on-call engineer's commands.

**How it showed.** `diff` showed a false difference, `state` passed for complete, and `replay` disagreed with `cat`.

**Cause.** Position 0 was taken for the empty state.

**Fix.** They ask the forest how the log began. Untouched keys are unknown, with exit 3, and `replay` takes each key's first value from the records.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "logs that began in a running room", and `TestReplayGivesCatsHashesOnALogThatBeganLate`. It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Nothing.
