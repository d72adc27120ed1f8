# `cat` and `replay` called an expired range reversed

Status: fixed

**Found by** a model tester that checked clients' histories.

**How it showed.** `cat doc a --since a:3 --until T` exited 2 with "a:11 is after T", where positions 1-10 had expired.

**Cause.** `--since` was moved past retention, and the order of the bounds was then checked on the moved one.

**Fix.** If moving a bound takes it past the other, all of the range is missing, and the answer is that refusal.

**Test.** `TestAnExpiredRangeIsNotReversed` in `internal/cli`.

**Cost.** Bounds that really are reversed exit 3 and not 2 if one is a position outside what is saved, and the other is a time or on another log.
