# `compare` refused an ignored repeat after a load with only a hash

**Found by:** a model tester of the readers

**How it showed:** A healthy room was refused, since the reducer needed a key.

**Cause:** The cut was asked only after a replay that was wrong.

**Fix:** It is asked after one that is unknown too.

**Test:** `TestAnIgnoredRepeatNeedsNoKeys` in `internal/cli`.
