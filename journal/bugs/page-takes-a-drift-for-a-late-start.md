# A page takes a drift for a late start

Status: open

**Found by.** The judge of real states, in `a_shared_fault_and_another_on_its_key` 25000085.

**How it showed.** A log with no opening restore drifted on a key before its first use, which overwrote that. Past the page it went on without an origin's first event. The page agreed.

**Cause.** By reading: a log that lacks an origin's first event and finds a key written passes for one that began in a running room, so what it first finds is no drift.

**Fix.** None has been tried. A log that really began after that event may leave the same records, but no test has the two pasts.

**Test.** `TestOpenBugAPageNamesADriftBeforeAKeysFirstUse` in `internal/lab/truth`.

**Cost.** None.
