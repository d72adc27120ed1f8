# A refusal had no lead when two logs broke off together

**Found by.** A model tester of the on-call engineer's commands.

**How it showed.** A whole range gave the split, but none was tried.

**Cause.** The only end that was tried held an event that the other log lacked.

**Fix.** The end goes back to the last position whose events all the logs have.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "two logs that break off together". It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Nothing.
