# A page takes a drift for a late start

Status: fixed

**Found by.** The judge of real states, in `a_shared_fault_and_another_on_its_key` 25000085.

**How it showed.** A log with no opening restore drifted on a key before its first use, which overwrote that. Past the page it went on without an origin's first event. The page agreed.

**Cause.** By reading: a log that lacks an origin's first event and finds a key written passes for one that began in a running room, so what it first finds is no drift.

**Fix.** By [the gate](../the-gate.md), a log that passes for a late one gets no `agree` until it has given a hash. The page is refused as `earlier`.

**Test.** `TestAPageWhoseDriftPassesForALateStartIsRefused` in `internal/lab/truth`.

**Cost.** None.
