# A fetched `Date` is replayed as text (open)

**Found by** a model tester of the readers' fixes (X83).

**How it shows.** A bad build has lost a check against a `Date` in another key. `compare` says `reproduced`, and `rebuild` keeps the damage. v0.6's `compare` said `differs`, as it did of any further key that was read, and its `rebuild` was wrong too.

**Cause,** by reading. A record's marks cover only the keys that it lists. Values that are fetched from other records come without theirs.

**Tried.** Nothing yet.

**Test.** The script `changed-readers/fetched-date-is-replayed-as-text`, which `TestExpectedFailures` in `internal/lab/known` runs.
