# After an old gap, `diff` showed a false difference

**Found by.** A model tester of the on-call engineer's commands.

**How it showed.** `state --at` printed the state at the log's end.

**Cause.** The scan for the cut began before the check that ended the gap, waited for the gap's events, and ran out.

**Fix.** `inspect` uses the forest's lives, of which one begins at that check.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "an old gap". It failed without the fix, and the find's script now passes.

**Cost.** `state` and `diff` read the room's restores.

**What failed on the way.** Nothing.
