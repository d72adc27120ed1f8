# `--since REPLICA:POS` took a later joiner's bad restore for older

**Found by.** A model tester of the on-call engineer's commands.

**How it showed.** It refused as `earlier`, or named a later event.

**Cause.** The last record to bring an event from before the range counted as before it, and an opening restore brings them all.

**Fix.** A restore lies where its own cut does.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "a bad restore after --since". It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Nothing.
