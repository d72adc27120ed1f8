# `rebuild` kept a drift, if the log opened with a hash

**Found by:** a model tester of reports

**How it showed:** A key drifted before any record gave it. A later check listed it, and that value was taken for the start's.

**Cause:** The inferred start was never held against its hash.

**Fix:** It must add up to that, or to the first hash of a log that began in a running room.

**Test:** `TestRebuild` in `internal/cli`.

**Cost:** A log that began from a stored state with no restore is refused, until a `--since` after a check.
