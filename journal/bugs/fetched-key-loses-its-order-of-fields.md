# A fetched key loses its order of fields (open)

**Found by** a model tester of the readers' fixes (X84).

**How it shows.** A bad build of a Node `Log` has lost a check that goes by a value's order of fields. `compare` says `reproduced`, and `rebuild` keeps the damage.

**Cause,** by reading. The event's mark has no order for a key that its record doesn't list, and other orders are tried only if the outcome departs from the record.

**Tried.** Nothing yet.

**Test.** The script `changed-readers/fetched-key-loses-its-order-of-fields`, which `TestExpectedFailures` in `internal/lab/known` runs.
