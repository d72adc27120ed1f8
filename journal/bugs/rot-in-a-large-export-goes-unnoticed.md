# Rot in a large export went unnoticed

**Found by.** A model tester of the project's own known limits.

**How it showed.** It gave `agree`, even after `verify` had found the damage.

**Cause.** A note in the user's cache said that the file had been checked.

**Fix.** The notes are gone. Every opening checks every byte.

**Test.** `internal/debug/archive/check_test.go`, `TestALargeFileIsCheckedAtEveryOpening`. It failed without the fix, and the find's script now passes.

**Cost.** Each command on a file of 256 MiB or more first reads all of it.

**What failed on the way.** Nothing.
