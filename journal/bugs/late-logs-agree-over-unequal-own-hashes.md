# Late logs agree though their last own hashes differ

Status: fixed

**Found by.** A long run of the project's own `TestLateCaptures`.

**How it showed.** Two logs with no opening restore ended at the same events with different `own_hash` values, and `bisect` agreed. In another room the judge alone named a `misapplied` event that both replicas had recorded alike, and the pass didn't.

**Cause.** One log had been sent an old event again. The last check took the events between that and the log's own for skipped ones, which a hash may count. And a record that may be a repeat was never a twin of another.

**Fix.** With no split found, all that a late log lacks is taken to precede it. Records that are the same are twins in any case.

**Test.** `TestPinnedLateCaptures` in `internal/lab/truth`, seeds 192, 385 and 364.

**Cost.** None known.

**What failed on the way.** Seed 324 of `a_fault_among_restarts`, listed as a false `agree`, was the test's mistake. Neither log in use gives the key, and the judge of real states counted records of their sources, to which nothing ties them once their opening restores are left out.
