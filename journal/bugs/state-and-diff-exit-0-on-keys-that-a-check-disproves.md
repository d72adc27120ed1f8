# `state` and `diff` exit 0 on keys that a check disproves

Status: fixed

**Found by.** A model tester of clients' histories.

**How it showed.** After a drift that only a check's hash showed, `state` printed the old value with exit 0, and `diff` exited 0 on different hashes.

**Cause.** To reach the log's start passed for complete, whatever the keys added up to.

**Fix.** Values from before a check whose hash isn't the running one are kept only if events account for that hash. If not, they are left out, and the command exits 3 (`inspect/disproved.go`).

**Test.** `TestBounds` in `internal/cli`, "a drift that only a check's hash shows".

**Cost.** After such a check the lineage may be read twice.
