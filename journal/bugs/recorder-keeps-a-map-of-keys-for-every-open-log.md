# A recorder keeps a table of keys for every open log (open)

**Found by** a model tester of the core (Z14).

**How it shows.** 4,000 idle logs that had each touched 950 keys took 92 KB each. The manual says 3 KB, and the spool's limit counts only that.

**Cause,** by reading. A run's basis for short records is cleared only by its next record or its end.

**Tried.** Nothing yet.

**Test.** The script `core/recorder-keeps-a-map-of-keys-for-every-open-log`, which `TestExpectedFailures` in `internal/lab/known` runs.
