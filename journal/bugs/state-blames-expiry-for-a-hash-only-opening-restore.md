# `state` and `diff` blamed expiry for a log that opens with a hash-only restore

Status: fixed

**Found by** a model tester that checked clients' histories.

**How it showed.** They exited 3 with "lacks positions from 1 on (expired)" for a log that was whole.

**Cause.** They asked whether the position before the restore was missing, and position 0 counts as expired.

**Fix.** A restore at position 1 has nothing before it, so they say that its snapshot wasn't captured, and exit 2.

**Test.** `TestAnOpeningRestoreWithOnlyAHashHasNotExpired` in `internal/cli`.

**Cost.** None.
