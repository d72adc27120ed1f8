# One bad Yjs snapshot is listed as two splits

Status: fixed

**Found by.** A model tester of the clients and connectors.

**How it showed.** `splits` had two equal rows, and the webhook now and then got two equal posts.

**Cause.** The restore's hash and its `own_hash` each gave a finding, with one key in the ledger.

**Fix.** Drifts that one record shows on one replica are one finding, which has healed only if all have.

**Test.** `TestAllThatOneRecordShowsToHaveDriftedIsOneIncident` in `internal/debug/sweep`.

**Cost.** None known.
