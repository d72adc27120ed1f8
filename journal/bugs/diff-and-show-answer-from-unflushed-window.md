# `diff`, `state` and `show` answered from the unflushed window

**Found by.** A model tester of the on-call engineer's commands.

**How it showed.** With a recorder paused they exited 0, and said that nothing differed.

**Cause.** They never looked at a log's tail.

**Fix.** They wait for a flush where the answer reaches a log's end. `diff` and `state` then refuse, and `show` says `unknown`.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "a silent log". It failed without the fix, and the find's script now passes.

**Cost.** They may wait about 10 seconds for a silent recorder.

**What failed on the way.** Nothing.
